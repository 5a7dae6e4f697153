# A full XFS that an earlier release had stopped could not be opened

The drive counted as failed until somebody freed space and restarted the node. Nothing was erased.

**Cause.** Earlier releases delete the catalogue's log at a clean stop. SQLite reads nothing without one, and a full XFS cannot make even an empty file.

**Fix.** A clean stop also leaves the file `clean`, which the next start removes. If there is no log, that file is emptied and renamed instead, which takes no space.

**Test.** `test_a_full_drive_opens_as_an_earlier_release_left_it`, in `tests/cluster/test_file_systems.py`.

**Cost.** None known. A drive that has neither file still needs some free space, and loses nothing meanwhile.
