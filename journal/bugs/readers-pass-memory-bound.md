# Readers of an SSD took a node past its memory bound

**How it showed.** Beside 64 readers that were paused now and then, a node of 64 MiB took 180 MiB more with one drive, 281 with 12 and 301 with 24. The bound is 129.
And since [an earlier fix](overhead-at-its-limit.md), two readers of a 40 MiB chunk made a small node read it twice.

**Found by** a tester of that fix.

**Cause.** A buffer stayed lent until its reader's receipt, with no limit. A drive was asked for 32 stretches, however few places it had. And each drive kept the most buffers that it had needed, until a quiet second.

**Fix.** All three follow the drive's share. Beyond its places, bytes are copied and not lent, so a buffer is free once the socket has taken it. A buffer beyond twice the share is freed at once.
Those nodes then took 86, 100 and 128 MiB.

Buffers also get the room that the drives' records have never used, which is 38 MiB at first. That gives a small node with one drive its 48 MiB of shared reads back.

**Where both cannot hold.** With its 124,000 records, a node of 32 MiB has 21 MiB of program and 62 of heap. 48 MiB to share and 8 to write with would make 139, against 129.
Nor can three drives have 48 MiB each within 128. There the bound wins, since passing it can get the node killed.

**Tests.** `tests/bugs/readers_pass_memory_bound.py` and `small_node_reads_twice.py`.

**Cost.** A drive with more buffers out than places copies bytes, and may fault in pages. Its speed was not measured.

## What is still open

A drive needs 2 MiB of buffers, so a small node with dozens of drives still passes the bound, as the case `64` shows. One pool for all drives would cure that, but a hung drive could hold it. That was not tried.

**The fix is incomplete even for one drive.** In a whole run of the tests, that case took 144 MiB, so it is marked as open again.
By reading, a reader that stops still holds the buffers that its socket has not taken, until it is cut off, and nothing limits those. That is the likely cause, though 256 readers that were paused together took only 80 MiB with one drive, and 112 with 24.
