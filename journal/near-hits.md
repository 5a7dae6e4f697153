# Where a near hit's time goes

A client's [near hits](near-copies-in-the-client.md) ran at 21 GB/s, on four cores and on 32 alike, against an aim of 40. **The aim is still missed.** Two changes to the queue of work shipped in 0.6.0.
They shorten a hit of small chunks by a tenth to a fifth, and do nothing for chunks of 4 MiB, whose copy already runs as fast as this machine's memory allows.

Figures are from ten cores of an AMD EPYC virtual machine, whose other 22 were busy, unless they say otherwise. Other jobs came and went on those ten too, so compare only within a row.

## The roofline

Plain C++ threads take 256 MiB from a shared mapping of huge pages, a MiB at a time. GB/s, as medians of seven, in two runs. Other jobs shared the cores in the second run's last column.

| | 1 thread | 4 | 8 |
|---|--:|--:|--:|
| Read and sum | 18; 18 | 46; 55 | 67; 46 |
| Write past the cache | 22; 21 | 59; 61 | 76; 42 |
| `memcpy` | 9.5; 9.6 | 21; 29 | 31; 22 |
| Copy past the cache | 8.2; 9.7 | 22; 30 | 33; 26 |
| **A raw hit's kernel: copy and sum** | 9.8; 12.1 | 25; 33 | 40; 31 |
| **A packed hit's: unpack and sum** | 10.6; 10.6 | 26; 32 | 43; 30 |
| The same for a client's first hit, which also sums the stored bytes | 7.3; 7.7 | 21; 24 | 33; 24 |
| The raw kernel, from pages of 4 KiB | 8.4; 10.6 | 24; 30 | 38; 28 |
| The raw kernel, into pages of 4 KiB | 8.3; 7.9 | 23; 25 | 37; 24 |
| The raw kernel, into pages that were never touched | 1.2 | 3.5 | 4.1 |

Eight threads move at most about 80 GB/s, reads and writes together. So 40 GB/s is all that they can do with no lookup at all, and the kernels beat a plain copy there.
On one thread, a single `memcpy` of the whole 256 MiB is faster, at 13 to 16. The last row includes freeing the pages. It says that a caller should reuse its buffers.

## One hit

From `perf record --switch-events`, before the changes: 256 MiB from Python, with three metadata servers. Milliseconds.

| | 64 chunks, raw | 1,024 chunks, packed |
|---|--:|--:|
| The caller's thread takes the buffers and hashes the keys | 0.4 | 2.4 |
| The lookups, the keeper's answer, and starting the deliveries | 1.7 | 3 to 5 |
| The copy | 7, which is 38 GB/s | 20 |
| In all | 10 | 28 |

A hit of 4 MiB takes 1.5 ms, half of it the lookup. The C++ client was not timed by itself; Python can cost no more than the first row.

**Part of the 21 GB/s was the benchmark's.** Its pool had one metadata server, which reads etcd in each round. A lookup then took 2.1 to 3.6 ms, against 0.7 to 1.0 with three.
It now has three by default, and prints the lookup's time. That is no gain.

With small chunks, the threads that copied slept for much of the time. Each part took the queue's lock three times, once inside the lock of the parked threads, and a thread that found either taken went to sleep.
A third of the actor's time was in `malloc` and `free`, much of it for memory that had crossed threads.

## What was tried

Each build ran in a process of its own against one pool, and they took turns, restore by restore. Medians of 41 or more, in ms, for 1,024 chunks of 256 KiB. Each pair is one series: without the change, then with it.

| Change | Raw | Packed | Shipped |
|---|--:|--:|---|
| A socket's thread stays at work, and does not pass through epoll for each part (c243b913) | 18.6, 18.7 | 21.8, 21.4 | No |
| **The queue's counts need no lock, its lock spins first, and parked threads keep their own lock out of it** | 17.6, **15.0** | 21.6, **19.1** | Yes |
| Reports come once for a MiB of each thread, and not of all | 15.0, 14.8 | 19.1, 18.5 | With it; within the noise |
| The first row again, on top of all the rest (feb6f3e4) | 26.8, 30.7 | 21.4, 25.9; 20.6, 20.9 | No |
| Threads are woken after each 32 deliveries, and not at the turn's end (bbbcc90f) | 19.6, 20.3; 20.1, 20.2 | 20.2, 19.0; 21.4, 21.0 | No |
| **The actor alone makes and frees the queue's entries, and one event reports them all** | 20.2, **19.1** | 21.0, **19.2**; 23.0, **19.9** | Yes |

The last row was measured with both rejected changes in place. What shipped, against the code before it, took 17.7 against 19.7 raw, and 15.2 against 18.8 packed, with a sixth less CPU.
With 4 MiB chunks it took 10.8 against 11.3, and 9.6 against 9.7.

The first guess was wrong: the kernel's share of a profile looked like epoll, and the call stacks showed the two locks. Waking early gained a millisecond at best.
With every core taken by other programs it lost much, 95 ms against 57, probably since the woken threads took the actor's core. The locks' change neither gained nor lost there: 56.6 and 56.7.
That was one series, and two like builds once differed by a fifth under such load.

Nine settings of the kernels' prefetches (hint, distance) and steps were all within the noise of the present one: at best 12 to 13 GB/s raw and 11 packed, on one thread.

The same queue unpacks what comes over the network. At 100 Gbit/s with 256 KiB chunks, a packed restore took 1.23, 1.29 and 1.23 times a raw one's time before, and 1.20, 1.15 and 1.03 after, in turn, also with the rejected changes in.
Ten cores cannot fill that link.

## On 32 cores

bbbcc90f, which lacks the last change above, merged with other work. The host was busy at times. There was no run of the older code beside it.

| GB/s | Raw | Packed, first hit | Packed, second | `memcpy` on as many threads |
|---|--:|--:|--:|--:|
| 16 threads | 23 to 27 | 22 to 25 | 25 to 30 | 17 to 19 |
| 8 threads | 25 | 21 | 28 | 20 |
| 16 threads, 256 KiB chunks | 13 to 14 | 11 | 14 | 20 |
| 1 thread | 7.1 to 7.6 | 4.8 | 6.2 | 13 |

At 100 Gbit/s, 256 KiB chunks took 57.8 ms raw and 57.2 packed, in one run.

## What stands in the way

- **Memory, and then the 2 ms before the first byte.** 256 MiB at 40 GB/s is 6.7 ms, and the copy alone takes 7. Sixteen threads gave no more than eight.
  They were on a core for only about 60% of the copy, and whether the host or the guest's scheduler kept them off is not known. A machine with more bandwidth has not been tried.
- **The lookup and the keeper's answer come one after the other, before any copy.** Overlapping them means asking the keeper by key, which changes its notes.
- **Small chunks** cost about 5 µs a key before the first byte, on the caller's thread and then the actor's.
- **One thread** meets 10 GB/s in the kernels, and not through a client: 5 to 7.6, on busy hosts. Buffers of 4 KiB pages may explain part of that. The rest was not traced.
- **A first packed hit** sums the stored bytes too, for a quarter less speed. A client could skip that for objects that it packed itself, but those are only a turn's newest chunks. Not built.
- **A packed restore from the network** writes the staging and reads it again, for 1.2 to 1.4 times a raw one's CPU. That needs [another format](packed-objects.md#not-built).

## Found on the way, and not mended

On overloaded cores, a rank that has just started may do without a group's keeper, and read its first restore from the pool. Its bytes are right.
`test_the_pool_sends_a_prefix_once_for_all_ranks[8]` then fails. With ten copies at once on ten cores, it did so 3 times in 30 before these changes and 5 in 31 after, side by side; and 8 in 20 in another run of the older code.

The likely cause is that the keeper makes huge pages on the thread that greets ranks. Under that load one `MADV_COLLAPSE` took 3 ms at the median, 66 at the 90th percentile and up to 307.
Each step of a greeting can wait for one, and a rank waits 400 ms in all. The cure would be to make the pages on another thread.
