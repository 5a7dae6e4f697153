# The room for a memory image was counted wrongly

**How it showed.** A restart lost 4,170 of 14,000 small objects in a folder twice the size of the memory. And the gate let two nodes restart that shared a tmpfs with room for one: up to 100 of 150 objects were lost.

**Found by** a tester of the data path and the storage node, and one of the operator's tools.

**Cause.** Each replica was reckoned at 8 KiB more than its bytes. Each node counted all the free space as its own. A table that then found no room cost the whole image.

**Fix.** A save counts the pages and rows that it will write, and takes the table's room first. Nodes report their file system, need and room. The gate adds up the needs of
those on one file system that are named, have a yes, or are restarting.

**Test.** `tests/bugs/image_overcounts_room.py` and `gate_shared_memory_dir.py`.

**Cost.** About 25 bytes in a heartbeat. A restarting node that has finished saving is counted twice, so a neighbour may have to wait for its return. A rack whose nodes do not fit together cannot be rolled.
