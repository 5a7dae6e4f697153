# A chunk that the shared buffers handed back got no fan-out

**Found by** a tester of [the change that caused it](../one-restore.md). Of 48 servers that restored a chunk too large for their buffers, 27 to 29 failed.

**Cause.** A rank's lookups do not count it as a reader, since the keeper reads for it. When it then read a chunk itself, the leader had named no relay.

**Fix.** It first asks again, as a reader. If no answer comes within one resend, it reads from the holders that it has leased.

**Test.** `tests/bugs/handed_back_gets_no_relays.py`. **Cost.** One more lookup for such a chunk.
