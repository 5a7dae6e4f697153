# A drain or a repair evicted from an idle pool whose drives lagged

With every flush taking 0.7 s, a drain cost about 60 of 1,020 objects and exited with 0. Nobody was putting, and the SSDs were 82% full. A repair
did the same. The tester who checked the promises under faults found it.

**Cause.** Repairs come at the speed of the links, so their demotions queue until the drive counts as lagging. The node then went on restoring its
memory's headroom, and making room for the repairs, by dropping pieces. An object's first piece went alone. Its second took the whole object, since
every node that could have repaired the first was lagging too.

**Fix.** While no drive takes writes but one may yet recover, the tier is *stalled*. The node then keeps no headroom, and proposes nothing unless a Put
or a fan-out copy waits for space. A proposal from before the stall goes on asking for a demotion. Repairs wait, or are declined and found again.
A drive that does not recover is given up after 30 s, as before.

Puts still do not wait for a lagging drive. If every drive lags while Puts go on, they still cost objects. The leader could keep every piece of a short
object then, but memory would fill with those and Puts would be refused, which [ssd.md](../docs/ssd.md) rules out.

**Test.** `tests/bugs/slow_flush_drain_evicts.py` lost 32 of 300, and now loses none. `StallTest` holds one node to the rule.

**Cost.** While a node's drives lag, a Put into its full memory waits for one round trip to a leader. Repairs and drains go at the pace of the drives.
