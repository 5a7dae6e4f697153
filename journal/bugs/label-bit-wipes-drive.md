# One flipped bit in a drive's label wiped the drive

46 of 46 objects on the drive were lost, though the label was put right afterwards.

**Cause.** A folder whose label could not be parsed counted as new, and its catalogue was deleted.

**Fix.** Only a folder with no catalogue and no segments is new. Any other counts as failed, untouched. [Stored formats](../stored-formats.md) lists the other paths of this kind.

**Test.** `tests/cluster/test_unknown_drives.py`, and the mutant `unlabelled_drive_taken`.

**Cost.** Such a drive now needs an operator.
