# What kept fast links from filling

## The problem

At bc46533 one client restored at 0.63 of 16 plain streams and published at 0.27. With a round trip of 2 ms those were 0.24 and 0.14, and most cores were idle ([loops.md](loops.md) has the runs).
The aims are 0.7 and 0.4, and at 2 ms 0.5 and 0.22.

Unless it says otherwise, each figure here is of **one** run of `kvtarn bench rate --seconds=0.7` on 32 quiet cores, in Gbit/s (CPU s/GB). Like runs differed by a tenth, and the streams moved
from 290 to 370. No byte was wrong. The switches are in 79fcc69, on top of bc46533, and in 3e829d79, on top of the changes.

## Finding the limit

| At bc46533 | Restore | At 2 ms | By eight processes | Publish | At 2 ms |
|---|--:|--:|--:|--:|--:|
| As it was | 226 | 61 | 177 | 88 | |
| The delay is there before the connections are | | 105 | | | 50 |
| That, and a sender's slack of 8 ms, not 2 | 203 | 94 | 171 | 112 | |
| Those, and eight connections to a node | | 111 | | | |
| Those three, and a fetcher's slack of 12 ms, not 6 | | 179 | | | |
| Slacks of 8 and 24 ms | | | 266 | | |
| 256 MiB on offer from the start | | | | 96 | 68 |

**Much of the gap at 2 ms was the benchmark's.** It added the delay to open connections, which had left slow start at a round trip of 20 µs, while the streams began with the delay in place.
So restores at 2 ms must not be compared across that change.

The rest has one cause. A window of 6 ms assumes that a range takes what the link needs for it. But a range goes over one connection, which at 2 ms carried 4 to 7 Gbit/s. A range of 4 MiB then takes
the whole slack with no queue anywhere, so the measured rate never grows.

## Each change by itself

Each row takes one change away from all the others, with four connections where it does not say eight.

| Change | Case | Without | With | Kept |
|---|---|--:|--:|---|
| The window covers a range's time at 5 Gbit/s, beyond 2 ms | Restore at 2 ms | 132 | 151 | Yes. It also widens the sender's, as in the first table. |
| | Restore | 219 | 216 | |
| That shrinks by the queue that pings meet | At 2 ms; flows capped | 139; 103 | 151; 91 | Yes. Without it, a full link queued 10.7 ms in the model, and a test failed. |
| Eight connections for reads | At 2 ms | 151 | 180 | Yes |
| | Flows capped at 5 Gbit/s | 91 | 123 | |
| Eight for writes | Publish | 124 (1.22) | 122 (1.44) | No |
| | At 2 ms | 66 | 71 | |
| A publish begins at the last long one's pace | At 2 ms | 54 | 66 | Yes |
| 32 ms on offer, not 16 | At 2 ms | 66 | 65 | No |
| That, eight connections, and 32 MiB free on each node, not 4.7 MB | At 2 ms | 66 | 82 | No. A node of 8 GB keeps that much anyway. |
| Pauses are left out of the rate | Restore; at 2 ms; eight processes | 230; 146; 203 | 216; 151; 182 | Yes, but **it gained no speed**. It makes the reported rate right. |
| At most 16 loops, not 32 | Restore | 232 (0.71) | 216 (0.61) | Yes. Twelve gave 188 (0.57). |
| 1.2 loops for each busy one, not 1.5 | Restore | 216 (0.61) | 212 (0.60) | No |
| `SO_RCVLOWAT` of 1 MiB at every rate | Restore; on 12 cores | 216; 153 | 210; 138 | No |
| A receive buffer of 1 MiB, for fewer acknowledgements | Restore; on 12 cores | 216; 153 | 207; 146 | No |
| Parity with AVX-512, and a prefetch 1 KiB ahead | Its s/GB with the sums, on one busy core | 0.175 | 0.108 | Yes. Without the prefetch it took 0.11 to 0.14. |

Reads from a socket now also end at blocks. That was not timed by itself.

## Where it stands

Three alternate runs, all shown. The new build also has runs of keys. The streams carried 320 to 374 at 0.48 s/GB, and on 12 cores 258 to 322 at 0.33.

| | bc46533 | Now | Share of the undelayed streams | Median CPU s/GB |
|---|---|---|--:|---|
| Restore | 231, 230, 227 | 226, 226, 208 | 0.64 | 0.72 to 0.62 |
| At 2 ms | | 156, 189, 163 | 0.47 | 0.66 |
| Publish | 96, 98, 96 | 122, 119, 124 | 0.35 | 1.26 to 1.31, which is worse |
| At 2 ms | 53, 55, 51 | 65, 67, 67 | 0.19 | 1.00 to 1.00 |
| From Python: restore | | 207, 201, 204 | 0.59 | 0.57 |
| Publish | | 111, 116, 118 | 0.34 | 1.27 |
| Eight processes restore | | 220, 206, 221 | 0.62 | 0.66 |
| Flows capped at 5 Gbit/s | | 126, 126, 130 | | 1.11 |
| A narrow token | | 141, 144, 136 | 0.62 of the pool token's | 1.40 |
| 12 cores: restore | 168, 169, 176 | 159, 182, 172 | 0.60 | 0.50 to 0.50 |
| Publish | | 85, 98, 85 | 0.31 | 1.00 |

On four cores of a busy machine, three alternate runs with 32 chunks gave:

| | bc46533 | Now | Now, from Python |
|---|---|---|---|
| Restore | 85, 71, 71 | 61, 70, 64 | 80, 75, 79 |
| Publish | 42, 31, 34 | 43, 34, 34 | 42, 36, 34 |

Those had 1.25 loops for each busy one. With 1.5, four more restores gave 61, 63, 72 and 61 before, and 62, 66, 71 and 64 now. So where cores are the limit, little has changed.

## What is left

- **Eight processes** each measure only their part of the link, and size the shared window by that. I guessed that leaving out their pauses would mend it, and it did not, since several have bytes under way at once.
  The ledger would have to say what each has carried.
- **On few cores** the kernel's work for each byte matched the streams' in a profile. The excess is spread thinly over events.
- **TLS** restored at 50 (1.81) on 12 cores. Keeping OpenSSL's buffers gave 55 (1.65), sends of 64 KiB 58 (1.55), and `TCP_NOTSENT_LOWAT` 54 (1.65). Each is one run, and none was kept.
  On four cores it took 1.24 s/GB: the cipher 16%, copies in and around OpenSSL 10%, and the kernel's copying send 24%. A narrow token's cost also doubles from 4 cores to 32, so that send is the likelier cause, and not OpenSSL.

## With short queues too

Three runs of `./dev measure fast --seed=2 --seconds=0.7` at 4c48f9e, on 32 cores of another host, and not in turn with an older commit. In Gbit/s, restores had 215, 223 and 208, and publishes 116, 87 and 86, beside streams of 249 to 342.
**At 2 ms, restores had 68, 122 and 121,** and publishes 59, 53 and 55. That is much less than above. We suspect [the sender's shorter queue](short-queues.md), but have not tested it.
