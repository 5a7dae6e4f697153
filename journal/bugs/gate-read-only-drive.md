# The gate let a node restart whose drive could not be opened again

**How it showed.** With a read-only file system, a deleted label or a renamed folder, the gate said yes, and 46 of 60 single copies missed afterwards.
Every label was also dated before 1980, which invites a clean-up by age.

**Found by** a tester of the operator's tools.

**Cause.** The probe asked only whether the open files had been deleted. The label kept the date that stands in for a row, even once the row was stored.

**Fix.** The probe also checks what the next start needs: the same folder at its path, and its label, which must open for writing. The gate judges that
only after its own probe, so it says yes again once the drive is mended. The label gets the present time when the row is stored, and at each later start.

**Cost.** Two small reads in a probe. A node still cannot start on a read-only drive.

**Test.** `tests/bugs/gate_read_only_drive.py`.

## A drive that only fails its writes

The fix above left this open. A drive on which the gate's probe cannot write now counts as read-only too. One that only hangs does not, since a restart is what frees its node.

A first fix went by the node's having begun to empty the drive. That said yes until the eighth error, and a tester of it found that it said no for good afterwards, though the drive was mended.
The next tester found that the gate said yes if each write took 3 s to fail. So a drive that is being emptied must pass the probe. Before its eighth error, such a drive still looks like a hung one.

**Tests.** `tests/bugs/gate_failing_writes.py`, `gate_slow_write_errors.py` and `mended_drive_holds_gate.py`.

## Before the eighth error

`gate_slow_write_errors early` asks the gate before any write has failed. The gate's own write took 5 s to fail, so it was still under way when the gate stopped waiting, and
that passed for a hang. The next probe then forgot the last one's failure. In three such runs, 0.5.0 said yes, though the restart happened to lose nothing.

No count of errors can mend that, since the first question comes before the first error. So the gate now says no for a node that has replicas on SSD while its probe is unfinished, and the special
case for a drive that is being emptied is gone. A drive that really hangs is given up after 30 s, and its node may then restart.

**Cost.** Those 30 s. And a sound drive that always takes over 3 s for one sector needs a longer `--timeout`, as it did already before any other node could restart.
