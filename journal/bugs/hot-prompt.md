# Most of 900 readers of one prompt failed

**How it showed.** Among 200 servers with default settings, 686 to 897 of 900 failed.

**Found by** the outside review of 3cd7f4d.

**Cause.** Busy nodes were taken for slow ones and waiting relays for dead ones, and with no link rate known, fan-out began late or never.

**Fix.** Fan-out is planned for a whole prompt, and a wait in line is no longer lateness. [wide-fan-out.md](../wide-fan-out.md) has the design
and the runs.

**Test.** `test_a_crowd_is_served_by_every_link_and_nobody_is_blamed`, `relay_test.cc` and `leader_fan_out_test.cc`.

**Cost.** In one run of the main job on 200 servers, the pool's fill fell from 94% to 88%, and its hits from 63% to 61%. An order for a copy
names all its sources. A node whose link is fast and whose answers are slow is no longer marked as slow.
