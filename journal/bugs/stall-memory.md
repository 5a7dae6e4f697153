# Metadata servers grew without end while shards were stalled

**How it showed.** With etcd short of a quorum and one server dead, the others grew by about 50 MiB a minute, with no load.

**Found by** the outside review of 3cd7f4d.

**Cause.** Nodes repeat their requests. Each answer was held for a round that never ended, and kept a whole turn's arena.

**Fix.** An answer that has been held for 5 s is dropped, as any message may be. Whoever still wants it asks again.

**Test.** `tests/bugs/stall_memory.py`.

**Cost.** After a stall of over 5 s, some answers come one repeat later.
