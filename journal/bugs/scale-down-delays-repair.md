# After over half of the nodes had been drained and stopped, a death was repaired ten times as late

**Found by** a reading of old leads, and then on real processes. Five of eight nodes left, and a sixth died. Nothing was repaired for 135 s, so another death lost 7 of 20 objects.

**Cause.** A server that hears under half of the nodes doubts itself, and slows its clocks. It counted the nodes that had left empty among those that it expected.

**Fix.** It does not.

**Test.** `RecoveryTest.NodesThatWereDrainedAndStoppedDelayNoRepair`, and `scale_down_delays_repair`.
