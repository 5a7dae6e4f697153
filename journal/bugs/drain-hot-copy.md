# A copy of a hot chunk kept a drain from ending

**How it showed.** The outside review of 3cd7f4d drained a node that had a fan-out copy of a chunk which stayed hot. The drain failed, and blamed a lack of room.

**The cause.** A draining node got no new copies, but the leader went on sending readers to one that it had. So that never fell idle.

**The fix.** A leader stops handing out a copy on a draining node, as it does one on a slow node. The node drops it 3 s later.

**The test.** `tests/bugs/drain_hot_copy.py`.

**The cost.** Readers on that node's server read the chunk over the network.
