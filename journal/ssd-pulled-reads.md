# Reading an SSD for readers that pull

## The problem

A connection used to serve one read at a time, from start to end. A read took one of a drive's 32 places and kept it. Three rules mended that: some reads
kept their buffers while they waited for the link, the rest set them aside, and a narrow token's read stepped out with a copy. Every byte was copied into the socket.

Now a reader opens many reads, pulls a little of each, and may stop at any time. A buffer that is lent stays busy until its receipt. The drive must work ahead,
and nothing that a reader holds may be what another waits for.

## The design

- **A place belongs to a stretch of 512 KiB, and can be taken back.** Needs are in a strict order (pulled, ahead, only open), so two reads cannot rob each other in turn.
- **A buffer that is handed out leaves the count.** The shell makes another. Nobody waits for a slow reader, nothing is copied, and the buffer can be spliced.
  A narrow token may hold 64.
- **Which stretch is read next is logic,** so the simulator runs it. The shell keeps the labels by which readers and a promotion share one disk read.

Considered and not built: a fixed set of buffers with a copy when too many are held, which copies under the node's lock just when the node is busiest; and a plain LRU of
stretches, under which a link slower than the drive would have the drive read each stretch many times.

## Measurements

`./dev measure ssd rate` on 32 quiet cores, with a virtual disk that read 4.6 to 6.2 GB/s at its best queue shape. dc91797 and 91aa5af took turns, three times each, on new
data. Each figure is a run's median of six restores, and every byte was checked. The variants are environment switches in 91aa5af.

| | GB/s | Share of the disk | CPU s/GB, all | Of that, nodes |
|---|---|---|---|---|
| One node, 4 MiB: before | 2.94-3.07 | 0.51-0.52 | 0.80-0.87 | 0.44-0.47 |
| After | 3.65-4.03 | 0.70-0.71 | 0.52-0.55 | 0.19-0.22 |
| After, but a read is sent only with its first pull | 3.61-3.74 | 0.60-0.68 | 0.47-0.50 | 0.18-0.19 |
| After, but the ring wakes for every request | 3.68-4.02 | 0.69-0.72 | 0.55-0.60 | 0.22-0.25 |
| That, and stretches reach the logic through its actor | 3.70-3.93 | 0.65-0.76 | 0.58-0.64 | 0.24-0.27 |
| After, with 30 stretches ahead at the disk and not 16 | 3.34-3.74 | 0.61-0.67 | 0.51-0.57 | 0.19-0.23 |
| One node, 224 KiB: before | 1.52-1.61 | 0.27-0.32 | 1.70-1.92 | 0.96-1.07 |
| After | 2.70-3.17 | 0.47-0.54 | 0.83-0.97 | 0.39-0.48 |
| Six nodes on tmpfs, 4 MiB: before | 5.12-5.32 | | 1.42-1.48 | 1.00-1.04 |
| After | 8.83-10.05 | | 1.17-1.23 | 0.70-0.71 |
| After, with a narrow token | 8.12-8.33 | | 1.57-1.65 | 1.03-1.09 |

The aims were 85% of the disk and half of the CPU. The first is missed. The second is met only by the node's own share on the disk, and about met with small chunks.
On tmpfs the kernel copies each byte into the buffer, which a drive would do by DMA.

Telling the node of a read at once gains 1 to 8% of the rate, and costs a tenth more CPU. It stays because a log of the drive's queue showed it draining to
three requests again and again without it, and the wait is what counts.

## Wrong guesses

- **That a deeper queue would close the gap to the disk.** It was slower. The disk's best shape is four requests of 4 MiB: on a busy machine it gave 5.6 GB/s, against 4.8 for
  sixteen of 512 KiB. So about half of the gap may be the size of a request. Reading adjacent stretches in one request has not been tried.
- **That waking every waiting read is cheap.** It was, when a connection had one. `ssd_buffer_hog_unread` now opens tens of thousands on each node, and nodes were
  called absent. Each tick woke them all, each freed buffer woke a token's, the endpoint asked each again at every reminder, and every such call searched the places in vain.
  Now a read is woken only when its answer has changed, and a token may open 8,192.
- **That anybody with a read in the line for places may be shed.** Under that attack the victim's restores were all `overloaded`. Tenants take turns, so only those who fill the line wait in it.
- **That a request is over when its callback returns.** A stretch is reported when its last callback is destroyed. Without io_uring, that came after the burst had been
  handed over, so a stretch waited for the next request, and the last one for ever. `ssd_readers_deadlock slow` found it.

## Rules that counted transfers

Two rules took the old client's few streams for granted. More than four waiting Puts were a queue of writers, so one large publish now made the node drop what it could not demote
at once: a restore found 54 of 128 chunks. More than 32 waiting reads were a queue of restores. Both now count jobs. A Put also waits for space for as long as the line moves.

## Fewer wake-ups, and buffers that stay

Behind 2.5 Gbit/s a node woke about 21,000 times for each GB, and a third of that was for its drive. In a fast restore, buffers beyond the 96 were made and dropped all the time, which split their huge pages:
`vmsplice` and `madvise` took 5% of the CPU. Three changes followed.

- A payload is written by the thread that stages it, 2 MiB at a time, and not handed to the ring and back for each 512 KiB.
- A receipt for a drive's buffer waits for the next frame, unless more than 24 buffers are out.
- Extra buffers are freed only after a second without need of them.

| CPU s/GB | bc46533 | Receipts at once | All three |
|---|--:|--:|--:|
| The narrow run for 16 s, two side by side on 16 cores each, seed 1 | 4.62 | 4.39 | 4.21, 4.18, 4.15 |
| Its nodes' part | 2.44 | 2.23 | 2.13, 2.11, 2.10 |
| `kvtarn bench rate` from tmpfs on four busy cores, alternately | 0.58, 0.73, 0.76 | | 0.55, 0.64, 0.71 |

The narrow run's mean wait did not move. Its aim of 2.3 is far off: no function has 3% of it, and one loop for each process (4.21) saved nothing. From tmpfs on 12 cores, a restore took 1.06.

From the virtual disk one run gave 3.73 GB/s at 0.44 s/GB. That was 0.83 of the disk, but only because the disk was slower that time. Asking for 32 stretches ahead gave 3.80 with 128 places,
and 3.92 when asked eight at a time, at shares of 0.77 and 0.74 (3e829d79). Neither was kept. The size of a request is not the cause after all: the kernel already merges adjacent stretches.
