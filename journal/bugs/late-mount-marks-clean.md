# A drive that was never opened was marked clean

**How it showed.** A damaged drive was mounted after its node had started. After a restart it was trusted unchecked, and the gate let a node go without which 6 of 60 objects could not be read.

**Found by** trying situations from public bug reports.

**Cause.** The stopping node wrote the mark by path, which by then led to another folder.

**Fix.** It writes none unless the path still leads to the folder that it locked.

**Test.** `tests/bugs/late_mount_marks_clean.py`.
