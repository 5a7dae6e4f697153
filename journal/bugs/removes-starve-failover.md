# Removes starved a server that is far from etcd, and every Clear waited for it

**Found by** a tester of the core and a tester of [the fix for Clears](clears_starve_failover.md), separately. One server was 250 ms from etcd, and a client removed 50 keys a second.
Every Clear timed out. After another server's death, a third of the keys stayed unavailable. That fix caused the first, and missed the second.

**Cause.** The swaps that mark Removes did not wait for a starved server, as those of Clears do. **Fix.** They wait by the same rule.

**Test.** `tests/bugs/removes_starve_failover.py`. **Cost.** Beside such a server, the nodes' notebooks learn of a Remove a few of its round trips later.

## On a slow etcd

With flushes of 100 ms and no far server, a Clear still timed out in 7 of 10 runs (the case `disk`).

**Cause.** A log of each swap showed that every call took 300 ms, even a glance. A server that has overheard a record must glance before it swaps, so passing the turn took 0.9 to 1.2 s.
Marks kept all three servers starved, and each of a Clear's two swaps could wait for two such turns. Clears took 0.9 to over 5 s. The guess that the Clear's own swaps kept losing was wrong: they were seldom sent.

**Fix.** A server that has a Clear to record counts as overtaken four times more. So it does not wait for those that only mark, and they wait for it once it has been overtaken at all.

| Option, on paper | Why it lost |
|---|---|
| Pace marks by etcd's speed | A Clear would still lose by chance, and notebooks would learn of Removes later. |
| Plead only for more than a mark | A starved server never gets to plan, so it cannot know what it would want. |
| Let Clears never wait | That is [the earlier bug](clears_starve_failover.md). |

**Cost.** Beside a stream of Clears, a starved server waits for four more of its own calls.

On real processes, 24 Clears in 8 runs then took 0.6 to 3.0 s. In the simulator, with calls of 300 ms and three Clears in a row for ten minutes:

| Head start | Clears | Median, s | p99 | Longest |
|--:|--:|--:|--:|--:|
| 0 | 168 | 3.0 | 6.3 | 8.4 |
| 2 | 267 | 2.0 | 3.2 | 3.9 |
| **4** | 321 | 1.5 | 2.9 | 3.3 |
| 8 | 381 | 1.2 | 2.4 | 3.3 |

Eight would double that cost for the same longest wait. **Tests.** The case `disk`, and `Clear.IsConfirmedBesideRemovesOnASlowEtcd`.
