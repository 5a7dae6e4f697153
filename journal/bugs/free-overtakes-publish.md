# A repeated FREE could leave a node with only an unconfirmed copy

**How it showed.** One fresh seed in 2,000 of the simulator's operated pools failed `gate`: the pool was called healthy while an object could not have spared a node.

**Found by** the simulator, after [the fix that repeats every FREE](late-proposal-leaks.md).

**Cause.** A leader publishes a demotion's copy and frees its source in one frame. If that was lost, the FREE came again by itself. The node then had only a copy that it did not know to be published,
and so would not have offered to a rebuild.

**Fix.** A node ignores a FREE for a replica whose copy in the other tier still awaits its verdict. The FREE is repeated.

**Tests.** `SsdTest.ASourceIsKeptUntilItsCopyIsKnownToBePublished`. The operated seeds 104636974684447 and 83394952925048 showed it.

**Cost.** After such a loss, the source's memory is freed one repeat later.
