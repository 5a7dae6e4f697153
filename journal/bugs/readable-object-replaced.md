# A Put replaced an object that clients could read

**Found by** a tester of [the standing of replicas](../standing.md), and by three of the fault pools. No release had it.

**How it showed.** Two of seven nodes lost the other nodes, but no client. A client read a key, put other bytes under it, and was told "stored".
In the fault pools, a rack that was split off for 6 to 10 s lost its objects to Puts: once just after the split had ended, and within milliseconds of a good read.

**Cause.** Trials alone freed a key after 3 s, though they show only what other nodes get. With the writer's word they freed it at once. Both outlast the fault.

**Fix.** It takes both, and the node must have been stuck for the grace period, which is when its replicas stop counting.
A client now remembers a node that has been silent to a read for 1.5 s, as it did for a write, so that the Put which follows can say so.

**Cost.** An unreadable key "exists" for 12 s, and after that for a writer that has not yet tried those nodes. It exists for as long as half of the nodes are stuck.

**Left.** After 12 s of a split, the larger side's writers can replace what the smaller side's clients read: `tests/bugs/split_side_replaces.py`.

"Let no Put replace an object whose stuck holders are heard" ended that: none of 11 keys was replaced. It was reverted, because the fault test `pair-behind-one-switch` then failed.
There the nodes serve nobody, and their keys must be put again within 60 s. A split whose smaller side has yet to read a key sends every process the same messages, so no rule passes both.
A node's word that a client has lately read from it would spare only the keys of busy nodes, and was not built.

**Test.** `LeaderStandingTest.AKeyIsFreeOnlyAfterAGracePeriodAndOnItsWritersWord`, and the simulator's check `exists`.
