# A client with no descriptor to spare aborted its process

**How it showed.** A process that was at its limit of open files at its first transfer was aborted.

**Found by** the outside review of 3cd7f4d.

**Cause.** The loop of the threads that move bytes opened its own descriptors on first use, and the exception left the client's thread.

**Fix.** It opens them when the client is made, where the caller gets the exception.

**Test.** `tests/bugs/client_no_descriptors.py`.

**Cost.** Three descriptors, for a client that never moves bytes.
