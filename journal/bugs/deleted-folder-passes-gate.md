# A node whose SSD folder had been deleted was allowed to restart

**How it showed.** `status` listed no problem, the gate said yes, and the restart lost 86 of 100 single copies.

**Found by** a later tester of the operator's tools.

**Cause.** All I/O goes through open descriptors, and nothing asked whether the files still had names.

**Fix.** Each commit checks the catalogue's links, and each probe the segments'. `status` names the node, and the gate says no until it has been drained.
The drive is not given up, since all that it holds can still be read.

**Test.** `tests/bugs/deleted_folder_passes_gate.py`.

**Cost.** One `fstat` for each commit.
