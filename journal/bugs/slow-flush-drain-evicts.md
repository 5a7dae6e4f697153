# A drain or a repair evicted from an idle pool whose drives lagged (open with Puts)

With every flush taking 0.7 s, a drain cost about 60 of 1,020 objects and exited with 0. Nobody was putting, and the SSDs were 82% full. A repair
did the same. The tester who checked the promises under faults found it.

**Cause.** Repairs come at the speed of the links, so their demotions queue until the drive counts as lagging. The node then went on restoring its
memory's headroom, and making room for the repairs, by dropping pieces. An object's first piece went alone. Its second took the whole object, since
every node that could have repaired the first was lagging too.

**Fix.** While no drive takes writes but one may yet recover, the tier is *stalled*. The node then keeps no headroom, and proposes nothing unless a Put
or a fan-out copy waits for space. A proposal from before the stall goes on asking for a demotion. Repairs wait, or are declined and found again.
A drive that does not recover is given up after 30 s, as before.

Puts still do not wait for a lagging drive. If every drive lags while Puts go on, they still cost objects. The leader could keep every piece of a short
object then, but memory would fill with those and Puts would be refused, which [ssd.md](../../docs/ssd.md) rules out.

**Test.** `tests/bugs/slow_flush_drain_evicts.py` lost 32 of 300, and now loses none. `StallTest` holds one node to the rule.

**Cost.** While a node's drives lag, a Put into its full memory waits for one round trip to a leader. Repairs and drains go at the pace of the drives.

## With Puts it is open

That slow drives cost objects while Puts go on is [documented](../../docs/promises.md#what-is-not-promised). But a drain keeps them lagging, and fills the memory that the Puts
would have used, so it adds to that loss, against the promise that a drain loses nothing (D37). Each drive's first flush took 4 s and the rest 0.4 s, and the SSDs were a quarter full.

| One caller's 30 Puts | Lost, of 300 | Runs |
|---|---|---|
| With no drain | 4 or 5 | 4 |
| In a drain | 23 to 36 | 5 |
| Tried: once an operation has taken 0.25 s, a node declines a repair that would leave under a 16th of its memory free | 21 | 1 |
| Tried: it always declines one that would leave under a tenth | 12, and the run took twice as long | 1 |

With every flush at 0.7 s and two Puts a second, one drain in seven lost any, and that was 17.

Neither try is a cure, and neither was kept. Both decline repairs on drives that are merely busy, and a leader avoids a node that declines several.
The rest of the loss goes only if Puts wait for a lagging drive, or are refused.

**Test.** The same script with `puts`, which is expected to fail. With `puts alone` there is no drain.
