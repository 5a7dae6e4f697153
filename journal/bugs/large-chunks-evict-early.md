# With large chunks, full nodes evict while small new ones have room

**Still open. Found by** a tester of [the fix for new nodes](full-nodes-evict-beside-small-ones.md). 0.6.0 has it too.

**How it showed.** Five full nodes of 192 MiB got five empty ones. With chunks of 40 MB, a Put evicted 14 to 18 objects while the new nodes were 70 to 75% used. With 4 MB, nothing went at 83%.

**Cause.** `PlaceWhereRoomIs` asks each node for room for the whole object, since the number of pieces is not yet known. The gap is 4% of a node of 1 GiB.

No fix has been tried. **Test.** `tests/bugs/large_chunks_evict_early.py` is expected to fail.
