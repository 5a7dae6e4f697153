# The SSD tier

Seven objects in eight live on SSD at the target's size. The tier had to add no second read path, keep everything that was
published through a power cut, and cost a bad disk's node no more than that disk. [The results](results/ssd.md) have the
hardware and the commands.

## Decisions made on paper (45a4829, 8828fde)

**The row is durable before the copy is sealed.** The first protocol wrote it after the leader had published, so that the
catalogue listed only published replicas. But then a crash between the two loses a replica that the index shows. The price is
that a restart may offer a copy that was never published. That is harmless, since it has its object's bytes, unless the key was
removed meanwhile; so a remove also condemns demotions that are under way.

**The eviction asks for the demotion.** At first a node was to copy, and then evict. With two replicas, a node does not see the
reads that go to the other, so it would have written hot objects to SSD and then been refused their eviction. Now the leader's
check for leases and lookups comes first, and costs no further message.

**Exclusive tiers, and free memory as the way to run ahead.** Keeping a copy in both tiers gives up a fifth of the pool. Cleaning
cold replicas early while they stay in memory costs as much capacity as freeing them, and needs another state. So an eighth of
memory is kept free. The hit rate came out within half a point of an ideal LRU's on the real trace, and we looked no further.

**Promotion at the second read.** At the first, a restore from SSD would read everything twice.

**Every byte goes through staging buffers.** Direct I/O into the memory tier would save a copy, but needs aligned extents there,
and the bytes are to be verified anyway. A first draft streamed with coroutines on the network threads; it was rewritten as a
`Reading` like any other before it landed, which left the data server with no knowledge of disks.

**A disk's time counts only while the process runs.** Otherwise a node that had been paused would declare its SSD dead.

## One bad disk destroyed healthy replicas, twice

A node that could not demote evicted as usual, and an eviction takes the other replica too. A real-process test with one failing
disk in three lost four objects while the pool was nearly empty. a2bfb02 lets such a replica go alone, as a loss to be repaired,
and sends repairs to nodes with room first. We thought that a node whose SSD had failed for good was simply a small node, and
could evict as one. The same test failed again on a loaded machine: its memory was full of replicas that had been placed there on
the promise of an SSD. Since d41b5c2 it too sheds replicas alone, and takes repairs only into free space, or they would never end.

## The restore rate: a miss

The aim was 80% of the lower of the disk's and the socket's rate. Our first measurement said 126% to 202%, which only showed that
the yardstick was wrong: it read into small pages, and the disk is about three times as fast into huge ones. Against the best of
three queue shapes, on a quiet machine, we had 62%.

| Tried | Restore, GB/s | |
|---|---|---|
| 8 buffers of 512 KiB for each read, 56 in all (4e898b2) | 2.4-3.2 | |
| 4 of 1 MiB, 40 in all | 3.1-3.4 | against 3.0-3.2 in the same run |
| **8 of 512 KiB, of which 3 at the disk; 64 in all** (6771f1e) | 2.7-3.7, median 3.4 | chosen |
| The same with 2 or 4 at the disk, or 256 KiB to 2 MiB buffers | 2.8-3.6 | |
| Blocking threads in place of io_uring | 3.2-3.8 | the fallback costs no speed here |
| 150 MiB of buffers | 3.2-3.9 | over the memory bound |

Two guesses were wrong, by direct test: that freshly written data reads more slowly, and that eight interleaved streams do. A trace
showed the real cause of part of it. The disk finishes all it has been given in one burst, and every buffer was then busy being
sent, so the disk idled for a fifth of the time. Holding buffers back, to ask for the next burst before sending this one, gave
about 15%.

That leaves 3.4 GB/s against 4.7-5.5, or about two thirds. The disk is virtual: its rate is one host thread copying memory, and a plain reader that
merely looks at the bytes it has read gets 3.7-4.2 from it. We are at about 85% of that. A physical drive has not been measured.

A later guess was that the disk idles while a finished request wakes the connection, which then asks for the next. So the
completion itself was made to ask (a19a6f6, `KVTARN_TRIAL=chain=1`). Three runs each on a quiet machine, 16 MiB chunks: 3.41-3.51 GB/s
without, 3.49-3.50 with, and 3.30-3.51 with two requests at the disk in place of three, against the disk's 4.8-5.8. That is
62-69% every way. The guess was wrong, and the code was removed.

## Reading a full pool evicted from it

The fault suite read everything back during a rolling restart, and found up to 15% of the pool evicted. The restart had nothing to do with it. Ten nodes
with 32 MiB of memory and 64 MiB for each SSD lost as much to eight readings of every object, with no Put and no fault, and so did 3cd7f4d.

A promotion is a swap. But the spare that it leaves on the SSD is under the lease of the very reader who caused it, and the demotion came at once. So the
SSD evicted some other object, and with it that object's pieces on four more nodes. The loss is bounded by what is promoted during one lease, so
it should be slight at full size. That is reasoning, and was not measured.

| Option | Objects lost in about eight readings |
|---|---|
| As it was | 15.5% |
| Let the demotion wait for the spare's space | Not built. A reservation waits for 1 s, and a lookup's lease lasts 2 s. |
| Promote only while half of the memory's headroom is free | Not built. Under steady Puts it seldom is, and promotion would stop. |
| Give the spare up at once, and do not restore that much of the memory's headroom until it has gone | 3.3% |
| The same, counting promotions that are under way | 1.7% to 7.5%, in four runs |
| The same, from when the SSD has less room than the memory's size | 2.5% to 15.5%, in six runs |
| **The same, also for a demotion that a reader overtakes** | 0%, 0.4% and 0.9% |

The wrong guess was that only promotions leave a replica in both tiers. A log of each shortfall showed 4 MiB being demoted where 2 were wanted: a replica
that was read during its demotion stayed in memory, and another was demoted in its place. We nearly gave up before that, and the test had already
been changed to read nothing. It has its reads again.

That test allows a roll to evict 1%, and with its reads it still failed. Its objects are up to 6 MiB, and half of its nodes have two drives.

| Option | Evicted by a roll |
|---|---|
| As above (c392bff) | Under 0.1%, 0.4% and 1.1% |
| Also keep one replica's size of headroom on loan for good, and count spares toward the drive's free part | 1.7%, 2.6% and 3.2%. Dropped without a commit. The guess, that swaps are inexact by one replica, did not explain bursts of ten. |
| **Demote to another drive if the key's has no room and that one has, and promote nothing larger than a loan may be** | Under 0.3%, in four runs with the seeds that had failed |

A spare had been leaving its room on one drive while the demotion went to the other. On a large drive the free part is gigabytes, so the key's hash still chooses.
The limit on size at first applied even with memory to spare, which a unit test caught.

What all of this release's fixes up to here cost: `kvtarn bench replay --brief`, on a quiet 32-core AMD EPYC, three runs each in turn. Every run drew a new seed, so
only a large difference could show. None does in the p99. SSD writes rose by about 3%, and more Puts may be refused.

| | p99 over the link limit | Puts refused | Hits over an ideal cache's | SSD bytes for each byte published |
|---|---|---|---|---|
| 3cd7f4d | 1.28 (a run that was not valid), 1.43, 1.31 | 3.9%, 1.1%, 0.7% | 0.93, 0.96, 0.93 | 1.29, 1.29, 1.28 |
| 922c2ac | 1.32, 1.49, 1.31 | 0.9%, 2.3%, 3.1% | 0.96, 0.96, 0.95 | 1.32, 1.33, 1.31 |

## Memory after a restart

The first test of the memory bound passed at 94 MiB of the 129 allowed, but never combined its worst cases. A full table, a
restart, and then enough readers to touch every buffer came to 153 MiB. The catalogue's rows and 64 inventory pages had been freed,
and malloc had kept them. A fixed mmap threshold, pages of 256 replicas and slightly smaller limits bring it to about 100
(6771f1e), and the test now does all three.

## What the power-cut test can see

It shuts ext4 down without flushing its journal. With SQLite's flush switched off, it fails at once. With the payload's flush
removed it still passes, because SQLite's flush commits the same journal and a loop device has no write cache. The simulator
cannot see it either: its disk takes the place of `committer.cc`, so a deliberate bug there would only test the fake. A unit test
therefore stands in for `fdatasync`, keeps the payload as it was at each flush, and opens the catalogue over that. It catches the
flush left out (`payload_not_flushed`) and the row committed first (`entry_before_payload`).
