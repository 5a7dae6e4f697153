# One tenant's Removes make those of the others fail

**How it showed.** One connection with a narrow token sent Removes without pause. Of another tenant's 20 Removes, 16 failed after 5 s. With a single shard, 2 did.

**Found by** a check of the design for Removes, by somebody who did not write it.

**Cause.** A shard had 512 places for waiting Removes, whoever took them, and each write carried them all. A server writes 256 KiB a second to etcd, for all
its shards. So one write of each of 64 shards took about 6 s, with the merges.

**Fix.** Each tenant has its own places and its own line, and a write takes from the lines in turn. One write of each of a server's shards carries
about 1,024 Removes in all. In one run each, none of the 20 failed. The longest took 2.4 s, or 0.2 s with one shard. A burst of 2,000 Removes took 0.30 s, against 0.25 s before.

Fewer places would have been simpler, but would turn away an honest burst that can be written in time.

**What is left.** Turns count Removes, and not bytes. A bar in a namespace of its own with a name of 512 bytes takes over twenty times as much, and shards that merge
at the same time hold up the line together.

**Test.** `tests/bugs/remove_flood.py`.
