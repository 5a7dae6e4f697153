# A node's overhead passed its bound

**How it showed.** A node that donates 32 MiB, with 125,000 tiny objects and every buffer used, took up to 145 MiB more, against a bound of 3% and 128 MiB.
One of 256 MiB with eight drives took 412 MiB more.

**Found by** a full run of the tests; the eight drives, by a tester.

**Cause.** Each drive had 56 MiB of buffers, whatever the node's size. The small node's program took 21 MiB and its heap 62, so it passed only if some buffers went unused.

**Fix.** The drives share 24 MiB and 0.4% of `--memory` (`buffer_plan.h`). Their threads, places and unhurried receipts follow their share; without the last, eight drives still took 137 MiB.
A buffer gets no huge page that is larger than itself. The two nodes now take 112 and 109 MiB.

**Options that lost.** Fewer records would break the promise of 124,000. A node of 32 MiB cannot pay for buffers out of `--memory`.
In one pool of buffers for all drives, a hung drive could hold the others'.

**Tests.** `test_memory_stays_bounded_with_more_tiny_objects_than_the_node_can_list`, now with only the promised limit; `tests/bugs/drives_pass_memory_bound.py`.

**Cost.** A small node reads less far ahead, and its readers share a disk read only within 16 MiB of each other, or less with several drives. Its speed was not measured.
A node of 96 GB with up to six drives is as before.

**Limit.** A drive has 2 MiB of buffers at least, and SQLite's cache. So a small node with dozens of drives can still pass the bound.
