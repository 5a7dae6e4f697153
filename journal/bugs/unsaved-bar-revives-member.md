# A member whose bar was never saved gave its earlier bytes

**Found by** a tester of [the bars for superseded members](superseded-member-returns.md). A run's node returned while etcd was down, after one of its keys had been put again.
All metadata servers and the younger object's node then died, and the key gave its first bytes. A key that was saved alone did not.

**Cause.** Only the index and its bar knew that the member was dropped. A plain object's node is told to free it, and a run's node was told nothing.

**Fix.** A run's nodes are told which members it has lost: when it loses them, with each new copy, and after each inventory that lacks any. They offer that with the replica, and the word of one is enough.
This needs neither etcd nor room for a bar.

**Cost.** Eight bytes for each replica on a node, and a verdict to each holder when a member is replaced.

At first the node kept this only in its process, so the key returned if it restarted too. It is now stored at once, without waiting for the member's erasure: in kept memory, and in the replica's row on SSD.
That is one more write to the catalogue for each such verdict. Release 0.6.0 ignores the field.

**What remains.** A node that never hears the verdict, or crashes before that write, knows no better. Nor does the node of a plain object that misses its FREE.

**Tests.** `tests/bugs/unsaved_bar_revives_member.py`, `Runs.AKeyThatWasPutAgainDoesNotReturnThoughEtcdNeverHadItsBar`, and `RestartedRuns`.
