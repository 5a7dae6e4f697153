# A drain or a repair evicted from an idle pool whose drives lagged

With every flush taking 0.7 s, a drain cost about 60 of 1,020 objects and exited with 0. Nobody was putting, and the SSDs were 82% full. A repair
did the same. The tester who checked the promises under faults found it.

**Cause.** Repairs come at the speed of the links, so their demotions queue until the drive counts as lagging. The node then went on restoring its
memory's headroom, and making room for the repairs, by dropping pieces. An object's first piece went alone. Its second took the whole object, since
every node that could have repaired the first was lagging too.

**The first fix.** While no drive takes writes but one may yet recover, the tier is *stalled*. The node then keeps no headroom, and proposes nothing unless a Put
or a fan-out copy waits for space. A proposal from before the stall goes on asking for a demotion. Repairs wait, or are declined and found again.
A drive that does not recover is given up after 30 s, as before.

At first Puts still did not wait for a lagging drive: see below.

**Test.** `tests/bugs/slow_flush_drain_evicts.py` lost 32 of 300, and now loses none. `StallTest` holds one node to the rule.

**Cost.** While a node's drives lag, a Put into its full memory waits for one round trip to a leader. Repairs and drains go at the pace of the drives.

## With Puts

That slow drives cost objects while Puts go on was documented. But a drain keeps them lagging, and fills the memory that the Puts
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

**Fix.** A stalled node [evicts nothing](../eviction-causes.md), whoever waits. Placement passes over it.

**Test.** The same script with `puts` lost 33 of 330, and now loses none. All 30 Puts were stored. With `puts alone` there is no drain.

## The 1% on starved cores

`repair_outruns_budget drain` once lost "7 of 1,014" objects on starved cores, and once 8. The script miscounted. It took the number of objects in the index,
less the hits among the keys that had been told "stored". On a starved machine some Puts end as unknown and are published all the same, and each of those counted as lost.

The tries before had starved the drain. Stopping the servers at random while the pool was *filled* showed it, in 7bf192d:

| Starved | In the index | Told "stored" | Called lost | Evicted |
|---|--:|--:|--:|--:|
| The drain, six runs | 1,020 | 1,020 | 0 | 0 |
| The Puts | 860 | 835 | 25 | 0 |
| The Puts | 1,020 | 987 | 33 | 0 |
| The Puts | 1,020 | 999 | 87 | 66 |

A fourth such run ran out of time. In the last row an SSD was 100% full, probably because objects that were put while nodes seemed absent had fewer pieces.
The two original runs kept no such counts, so that they miscounted is an inference. But 1,014 shows that their Puts were failing.
The script now counts only stored keys, and allows no loss.

**A wrong guess** was that the write budget's loan ends two seconds after a repair arrives, so that what a late one pushes out may be refused.
A unit test shows that it could, and the loan now lasts until a Put comes. But in the six starved drains, at most 1 MiB a node was not on loan.
