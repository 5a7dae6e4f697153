# The manual's cure for a lent drive left its owner down

**Found by** a tester of the fixes.

**How it showed.** A node was started once with one of another node's two folders. When both had their own again, as the manual said, the owner exited and advised giving each node its own folders.

**Cause.** The slip had written the borrower's name into one folder. A node refuses folders with different names, and cannot tell this from two mounts that have changed places.

**Fix.** The manual and the error now say to delete the file `node`. The owner then starts, and serves everything.

**Test.** `test_a_node_whose_drive_was_lent_by_a_slip_starts_as_its_error_advises` in `tests/cluster/test_several_drives.py`.
