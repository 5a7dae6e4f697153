# A drive's read error is reported as "corrupt" (open)

**How it shows.** An object's only copy is on a drive that fails reads for a moment. A restore stops with "corrupt", which is documented to mean a failed checksum (D19).
It is a miss all the same, and no wrong byte is returned.

**Found by** a tester of the operator's tools.

**Cause.** A node answers `DAMAGED` both for a replica that it knows to be bad and for a read that its drive fails. None of the other answers fits: `BUSY` and `BEHIND` mean "overloaded", and
`NO_REPLICA` "miss". The cure is an answer of its own, which clients of 0.2.0 would have to be spared. It has not been tried.

**Test.** `tests/bugs/io_error_called_corrupt.py`, which is expected to fail.
