# A full drive of an earlier release is withheld, though it was never away (open)

A drive of 7b3d991 opens whole at the upgrade. If its file system stays full until its node and the metadata servers have restarted, its objects then miss until `kvtarn release NODE`. None is lost.

**Cause.** The mark which says that a drive has opened whole is a row of its catalogue, for which there is no room. Without it, the drive looks like one that was put back later.

**A possible fix.** Make the mark an empty file's name, as a renamed `clean`, and bind it to the catalogue, so that it does not vouch for an older copy. Not tried.

**Test.** `tests/bugs/full_old_drive_withheld.py`. 7bf192d had a test of this case, `tests/upgrade/full_drive.py`, which was deleted with the upgrade suite.
