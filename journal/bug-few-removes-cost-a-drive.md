# A drive that was out for 300 Removes lost its objects

**How it showed.** A shard had had 4,400 Removes. A drive was read-only for one start of its node, and 300 other keys were removed. When it returned, 60 of its 60 objects were freed. The documents allowed that only after 4,096.

**Found by** a tester of the fixes for upgrades.

**Cause.** A shard that remembers 4,096 Removes forgets some at every 256th. It paused for a node that was gone, and not for a drive that had failed.

**Fix.** It pauses for both, until it has 16,384. It begins when a heartbeat tells of the failure. Beyond that number the loss is [still open](bug-given-up-node-loses.md).

**Test.** `tests/bugs/few_removes_cost_a_drive.py`.

**Cost.** While any drive has failed, each shard keeps up to four times as many Removes, in memory and in etcd.
