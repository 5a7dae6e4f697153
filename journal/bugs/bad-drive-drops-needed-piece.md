# A bad drive dropped a copy whose twin was stuck

**Found by** a tester of the clients.

**How it showed.** With one node stuck and another's drive refusing writes, 9 of 27 objects were lost from a pool with room.

**Cause.** The test of whether an object stays readable without a replica asked only for heartbeats.

**Fix.** It goes by [one standing](../standing.md): a node whose trials fail keeps nothing readable.

**Cost.** Such replicas stay in that node's memory until they are repaired, or the stuck node is mended or stopped.

**Test.** `LeaderStandingTest.ABadDriveKeepsWhatOnlyAStuckNodeHasToo`, and the mutant `bad_drive_trusts_stuck_node`.
