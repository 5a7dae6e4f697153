# A file that hung could hold up a fork, or a child's first call

**How it showed.** With `ca.crt` hung for 12 s, `fork` took as long. So did a child's call with a timeout of 1 s, when the token file hung.

**Found by** a tester of the fixes to the client.

**Cause.** The first came with [the fix for OpenSSL's locks](fork-child-hangs.md), whose lock was held while the file was opened. In the
second, the child's new client waited for its first reading.

**Fix.** The file is read before the lock is taken, and a child begins with what its parent last read.

**Test.** `tests/bugs/fork_waits_for_hung_file.py`, with and without `child`.

**Cost.** Nothing that is known.
