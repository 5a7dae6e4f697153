# A drive's read error was reported as "corrupt"

**How it showed.** An object's only copy was on a drive that failed reads for a moment. A restore stopped with "corrupt", which is documented to mean a failed checksum (D19).
No wrong byte was returned.

**Found by** a tester of the operator's tools.

**Cause.** A node answered `DAMAGED` both for a replica that it knew to be bad and for a read that its drive failed.

**Fix.** That answer now says whether the drive gave an error, also once the recheck has condemned the replica for one. The client then says "unavailable", as it does if the error comes in mid-payload.
Nothing else acts on it, so the replica is checked, dropped and repaired as before. It is a field and not a new status, which release 0.2.0 would take for a broken connection.

**Tests.** `tests/bugs/io_error_called_corrupt.py`, and `SsdTest.ADrivesErrorIsToldApartFromBadBytesBeforeAndAfterTheRecheck`.

**Cost.** One field in the protocol. If the node or the client has release 0.2.0, the word is still "corrupt".
