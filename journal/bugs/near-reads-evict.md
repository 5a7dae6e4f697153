# Restores evicted saved objects for their near copies

A tester of the record found it. In a full pool without SSDs, which nobody had written for 5 s, restores or near prefetches alone evicted 28 to 39 of about 603 objects.

**Cause.** Earned memory left the node's capacity whether or not anything could take what it displaced. The node might evict for it, because its last ticket had found no room, and that mark never lapsed.

**Fix.** [One rule](../reading-evicts-nothing.md) says when a node may evict, and how much readers may take. The same run now loses none of 602.

**Cost.** On a full node, near copies grow only as Puts come in. Ranks that start beside an idle full node keep buffers of their own until then.

**Tests.** `NearLoanTest.ReadersAloneEvictNothingFromAFullNode`, `NearLoanTest.InAFullNodeWhatWasEarnedComesNoFasterThanPuts`, and the simulator's check `evicted`.
