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

## The hard limit

That fix was incomplete. In whole runs of the tests, one drive took 144 MiB and twelve took 184. Sixty-four always failed.

**Where it went.** The node's mappings were sampled every 50 ms. The program was 23 MiB throughout, and the heap 5 MiB and 0.36 for each drive. All the rest was buffers.

- *Dozens of drives* had 2 MiB each, whatever the allowance.
- *A range that a socket had not taken* kept its buffer, and nothing limited those. On loopback a socket takes megabytes, which hid this. Pauses of 2 s and 32 threads were wrong guesses: they took 66 to 83 MiB.
  With sockets of 64 KiB it showed at once. The kernel also keeps sockets small when TCP is short of memory. That this happened in the failed run is a guess.

| MiB beyond `--memory`, single runs | Before | Now |
|---|--:|--:|
| 1 drive; 12; 64 | 90; 84; 206 | 89; 86; 92 |
| Small sockets: 1 drive; 12 | 140; 239 | 107; 96 |
| The same with 12 drives, 32 threads and readers at the lowest priority | 317 | 101 |

**Fix.** A drive is asked for a stretch only while it has a buffer for it. Each has its share of the kept buffers, of a reserve of up to 16 MiB, and of the room that records have never used. A share under 2 MiB gets
shorter stretches, down to 64 KiB. A restore or a narrow token may hold no more buffers than are free, so a few stalled readers leave room. If many take it all, the node hangs up on those that have held one for 0.5 s.
In the runs above, every restore that was not shed still ended whole.

| Option, on paper | Why it lost |
|---|---|
| One pool for all drives | A hung drive could hold it. |
| Only make reads wait | Paused readers would then stop a drive for the 5 s of the usual patience. |
| Take a buffer back, and read it again later | Its frame's header has left, so the whole connection would wait for the drive, in the carrier's threads. |
| Pay for buffers out of `--memory` | Sixty-four drives wanted twice this node's memory. |

**Cost.** None was found beside eight tokens that hoard buffers: on two cores, a restore took 0.8 to 5.9 times its usual wait in 12 runs, and 2.2 to 5.9 in 6 runs before. Shorter stretches and the hang-ups were not timed.

With four cases at once on two cores, 32 runs took 82 to 91 MiB.

**Tests.** `small_sockets_pass_memory_bound.py`, `SsdReadsTest.WithNoBufferFree*` and `OneJobOrToken*`, `VisitTest.AVisitorIsCutOff*`, and `BufferPlan.*`.
