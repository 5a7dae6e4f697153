# A drive that was out for 300 Removes lost its objects

**How it showed.** A shard had had 4,400 Removes. A drive was read-only for one start of its node, and 300 other keys were removed. When it returned, 60 of its 60 objects were freed. The documents allowed that only after 4,096.

**Found by** a tester of the fixes for upgrades.

**Cause.** A shard that remembers 4,096 Removes forgets some at every 256th. It paused for a node that was gone, and not for a drive that had failed.

**Fix.** For a failed drive it now pauses too, until it has 8,192. It begins when a heartbeat tells of the failure. Beyond that number the loss is [still open](given-up-node-loses.md).

A first form paused until 16,384, and a tester of it found two new bugs. A drive can stay failed for good, and so left nothing to spare for a node that was given up. And the pause put off the
first move of the horizon after an upgrade, which is what [ends the trust in drives of 0.2.0](undated-drive.md), so removed objects came back. That move now waits for no drive.

**Tests.** `tests/bugs/few_removes_cost_a_drive.py` and `dead_drive_spends_removes.py`, and `tests/upgrade/failed_drive_prolongs_trust.py`. Two older tests make more Removes now, so that the shard still forgets in them.

**Cost.** While any drive has failed, each shard keeps up to twice as many Removes, in memory and in etcd, and a node that is given up has 8,192 to spare, and not 12,288.
