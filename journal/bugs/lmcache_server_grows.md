# LMCache's server grew with every key that it stored

**Found by** a tester of the engines. It grew by 74 MB for 150,000 chunks, of which the pool held about 8,060.

**Cause.** LMCache keeps each key's size until it deletes that key. The pool does its own evicting, so the adapter has no delete.

**Fix.** The adapter empties that table whenever LMCache collects results. A delete call would let one server erase the fleet's state.

**Cost.** LMCache's figure for bytes used now counts a key each time it is stored. It never fell in any case. LMCache still keeps one counter for each `cache_salt`.

**Test.** `tests/engines/bugs/lmcache_server_grows.py`.
