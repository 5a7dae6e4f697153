# One failed drive hid all of its node's other replicas

**How it showed.** As a drive was given up, restores of single copies in the node's memory failed, for 50 ms with 25,000 objects. That time grows with their number.

**Found by** a tester of the fixes, by reading.

**Cause.** The node has the leaders forget a drive by giving new inventories under a new incarnation. They took that for a restart, and hid all that it held meanwhile.

**Fix.** That incarnation now follows from the last (`wire/incarnations.h`). The leader then goes on handing out the node's replicas (R11). Those of the drive are refused by the node, as they were just before.

**Option that lost.** A report for each lost replica would need its own repeats and pacing, which inventories have already.

**Test.** `tests/bugs/failed_drive_hides_node.py`.

**Cost.** None was seen. A leader that takes over during such an inventory still hides the replicas, and the node takes no Put until the inventory ends.
