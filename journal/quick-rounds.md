# Lookups that wait for no turn

**Quick rounds have not shipped.** At the target's load they made lookups four times as slow ([below](#at-the-full-load)). Commit 00626483 has them, with their model and tests, and 0a386527 took them out. The lanes, the prefetch and the audit shipped in 0.6.0.

**Problem.** At the target's load a lookup took 4 ms at the median and 8 to 11 ms at p99, on 32 cores. That misses vLLM's step of 3 ms, and a restore pays it twice.
Timers in the servers showed why: a lookup waited out about seven turns of their loops, and the turns were full of Puts, evictions and heartbeats. Its own work was a few percent of that.
The aim was 0.4 ms and 1 ms, with 2.5 cores on each of two servers.

## Options

These figures are from a prototype that left out safety, at half the target's load on 14 busy cores.

| | Lookup p50 / p99, ms | |
|---|---|---|
| Release 0.5.0 | 3.2 / 9.6 | |
| Lanes that do not spin | 3.6 / 7.2 | 28% less processor time. **Shipped,** but it [cost time on idle cores](full-turns.md#a-regression-and-two-changes), so the server's own thread spins again. |
| Prefetching all of a joint lookup's keys | 3.1 / 5.6 | **Shipped.** |
| Shorter slices; a half-turn for lookups; backups that acknowledge first | 3.6 / 6.8; 4.8 / 8.2; 3.3 / 8.3 | No gain. |
| No round, as with a lease for the leader | 1.6 / 4.1 | Clocks would decide who leads, and an heir would wait out the lease. |
| That, on the socket threads | 0.43 / 2.0 | |
| On the socket threads, with a round between those | 0.14 / 0.4 more than with none | Built, as *quick rounds*. |

## What safety took

`spec/quick.pml` has ten safeguards, and fails without each. The prototype had none of these four:

- **A key whose entry is still on its way has no shortcut.** Otherwise an heir may lack the record that the lease is on. Keys are tracked one by one: a shard has some
  entry in flight for much of the time, so a flag for the whole shard would have sent many lookups the slow way.
- **Nor has a shard with a learner.** It may have had the record already, and is listed without ever getting the lease.
- **Nor has a leader that has proposed to drop its last backup,** or one whose first round is not done.
- **A backup first applies what is committed.** It hears of a commit only with the next batch, and a lease does nothing to an index that lacks the record.

### The first design logged the leases too, and was dropped

Each answer was held for the ordinary round as well, and whichever round came first released it. Backups kept the quick leases in a list, across epochs, for an heir to apply.
It passed its model and 3,000 seeds. But the ordinary rounds cost as much as before, so they were put off until the next heartbeat. A backup counts a lease from when it hears of it, so the late copy then
stretched each lease by up to 30 ms, beyond the 10.201 s that is promised. No test noticed. The one that measures leases asks in a connection's first frame, which no desk takes.

Now the backups apply the leases at once, and the log gets them only if the round is overdue. That removed the list, the rule for when to forget it, and the gaps in the queue of held answers.

### Threads

The desk decides under two locks: one that keeps the server's own thread out, and the lane's. Finer locks on the fleet, the record and the namespaces would have touched every leader's code.
A plain mutex lets a busy thread take it back before a sleeper wakes, so each is behind a turnstile. Strict alternation has its own fault: the server's thread would get one frame of a few µs for each of the desk's
of 50. So it stays for as long as it has waited, and the desk closes while the server is overwhelmed. Those two rules were reasoned, and their gain was not measured.

Two desks do not decide side by side. That is the next limit: parsing, signing and system calls are outside the lock, and deciding is about half of a desk's work.

### The benchmark's audit

It had passed a kill with no round at all. The harm of that lasts for a millisecond, and the log had still carried the leases. A lookup of a removed key, sent to a leader that wakes deposed,
would race with the news of its fall. So the audit now pauses etcd and every other server, and counts what the last one answers. With the mutant `answer_before_quick_round` that was 1,078 keys, and without it none. It also counts a hit after a confirmed Remove as wrong.

### The simulator

Three of the first 3,000 seeds failed `revived`. In the two that were traced, a lookup at the desk had overtaken a publish that had arrived in the same turn, and missed. That is a legal order, since the writer had no answer yet.
But the check dates an object from its frame's arrival. The check was left as it is, and the simulator's stand-in for the socket threads keeps those two in order.

## Measured

Two servers and two stand-in processes shared four cores, at real-time priority, on a machine whose other cores were compiling. So this is a quarter of the load, where turns are short
and there is least to gain. Three runs each, in turn:

```sh
kvtarn bench meta --nodes 450 --objects 500000 --lookups 30000 --puts 3750 --seconds 4 --drivers 1 --meta 2
```

| | Lookup p50, ms | p99, ms | Put p99, ms | Cores a server | `load_s` |
|---|---|---|---|---|---|
| Before | 0.53, 0.51, 0.86 | 1.8, 1.6, 2.9 | 3.6, 3.0, 6.3 | 0.94, 0.93, 1.09 | 2.8, 2.6, 3.1 |
| No spinning, prefetch, and [the rebuild's three changes](rebuild-pace.md) | 0.48, 0.58, 0.82 | 1.6, 1.9, 2.5 | 2.9, 3.7, 5.1 | 0.82, 0.85, 0.97 | 2.6, 2.3, 2.4 |
| And quick rounds | 0.35, 0.36, 0.55 | 1.4, 1.4, 2.3 | 4.6, 3.9, 6.1 | 0.90, 0.90, 1.05 | 3.1, 2.8, 2.9 |

Over 99.9% of the answers left by a quick round. They cost about 8% more processor time, since less is batched, and a Put's frames now pass through one more thread.
**With no core to spare they lose.** At twice that load the four cores were full, and the median was 8.5 ms with them and 2.2 ms without (one run each).

**Against the floor.** A call of 32 keys on two servers is 1.9 frames. Each needs three sends with their receives, at 7.3 µs a pair, and each key a memory miss of 0.19 µs on each copy: 54 µs in all.
With no Puts, the two desks together took 0.56 cores for about 1,930 calls a second. That is 290 µs a call, or 5.4 times the floor, without the backups' threads that apply the leases.
The profile is flat. A quarter is the kernel, a quarter protobuf and the allocator, and the rest is deciding, above all fan-out's plans. One plan for a group, and hits in a fixed layout, are what remains.

**One audit is unexplained.** Under ThreadSanitizer, beside another such pool on the same four cores, with most lookups timing out and a kill, a pause and Removes, it reported 7 objects lost: the audit missed them though their Puts had been told "stored".
Five were among the run's last 200 objects, and all had their five pieces in the stand-ins' ledger. The servers' logs were not kept. Six more such runs, of which four kept debug logs, lost nothing. Nor did one without the sanitizer at twenty times the rates on one core. The stand-ins' tags had two bits for the attempt, so a very late answer
could have been taken for a later object's. They now have five, but a counter in two more runs saw no such answer. The sanitizer reported no race in any run.

## At the full load

The runs above could not show this. These are of `kvtarn bench meta --nodes 1800 --seconds 20 --drivers 7 --objects 30000000 --meta 2`, in turn, on 32 idle cores of an AMD EPYC. No run lost an object.

| | Lookup p50, ms | p99, ms | Put p99, ms | Cores | Left by a quick round | `load_s` |
|---|---|---|---|---|---|---|
| 6028a78c | 4.2, 4.8, 5.4 | 12.9, 72, 14.3 | 31, 534, 38 | 4.1, 4.1, 4.0 | | 93, 93, 89 |
| 5e9c0f75, with quick rounds | 19, 21, 22 | 41, 42, 44 | 107, 114, 119 | 2.9, 2.9, 3.0 | 21%, 18%, 14% | 105, 101, 108 |

To find the cause, single runs with 2 million objects followed, on 18 cores of a Xeon:

| Lookup p50 / p99, ms | The full load | Half of it |
|---|---|---|
| 6028a78c | 4.9 / 9.6; 4.6 / 12.9 | 1.15 / 3.0 |
| Lanes that sleep, and the prefetch | 6.6 / 11.0; 2.4 / 6.3 | |
| And quick rounds | 13.2 / 27.9 | 0.40 / 2.4 |
| Quick rounds, with lanes that spin | 13.7 / 30.3 | |

With lanes that sleep, a server took 2.9 and 2.5 cores in those runs, against 3.9.
So it is not the lanes. At half the load quick rounds do what they should. At the full load the server's own thread falls 25 ms behind, and the desk closes and opens again.
That thread is full without them, and each desk keeps it out while deciding. [Timers have since shown both](full-turns.md).

The audit's mutant went with the quick rounds, so `answer_before_round` now shows that `answers_without_round` can be above zero.
