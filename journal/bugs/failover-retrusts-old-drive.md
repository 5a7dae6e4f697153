# A failover just after an upgrade let a drive of 0.2.0 bring removed objects back

**How it showed.** A node was given up under 0.2.0, and its keys were removed. The rest of the pool was upgraded, 4,400 Removes followed, and the leader was paused, all within 12 s. The node then returned with 33 removed objects.

**Found by** a tester of the fixes for upgrades.

**Cause.** A new leader that had heard a node of 0.2.0 in the last 12 s supposed that this was after the horizon last moved, and so [trusted such drives](undated-drive.md) again.

**Fix.** Whenever a server hears such a node, it notes the horizons of its copies. A new leader whose horizon has moved since then knows that the order was the other way round. One that had no copy then cannot tell, and still trusts them.

**Test.** `test_a_failover_just_after_an_upgrade_brings_nothing_back`, in `tests/upgrade/test_horizons.py`.

**Cost.** While it hears a node of 0.2.0, a server waits for its backups to apply their logs four times a second.
