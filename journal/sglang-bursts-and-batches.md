# SGLang: bursts of hits, and small pages

All figures are from three cores of a busy machine, with SGLang 1.0.2 on a CPU. Trust the counts more than the times.

## Most of a burst was computed

Eight prompts that the pool had were asked at once. The device held 4,096 tokens. SGLang's own counters gave three causes:

- It declines a restore while those under way would fill half of its host memory, and drops the retry once the request heads the queue.
- It cuts a restore short if it finds no room. It cannot evict from the host what the device also holds.
- A finished restore is not pinned, so later ones evict it before its request runs. With long prompts this was most of the loss: in one burst 14,336 tokens were fetched and none used.

| Prompts; `--hicache-ratio` | Whole hits before | Seconds | With turns | Seconds |
|---|--:|--:|--:|--:|
| 1,030 tokens; 2 | 7, 7, 6 | 0.7 to 0.9 | 8, 8 | 0.5 to 0.6 |
| 2,060; 2 | 2, 0, 3 | 3.6 to 4.6 | 8, 8 | 1.1 to 1.2 |
| 1,030; 1.2 | 5, 4, 5 | 1.0 to 1.1 | 8, 8 | 0.6 |
| 2,060; 1.2 | 0, 1 | 4.3 to 5.2 | 8, 8 | 1.2 to 1.5 |

| Option | Why not, or why |
|---|---|
| Retry what was declined | It mends only the first cause, which was the first guess. |
| Pin what was restored | It leaves the first two, and an abort or a flush must then find every pin. Not tried. |
| Begin a restore when the scheduler polls its request | Ranks may poll different requests, and must begin the same restores. |
| **Begin it once the queue ahead leaves room** | Shipped, in `sglang/_turns.py`. It runs where SGLang makes its own retries, which all ranks do together. |

The price is that a request deep in the queue no longer passes those that wait for a slow pool. Prefill servers and pipelines keep SGLang's order, since neither was run.
The test runs on two ranks too, which took only turning off NCCL.

## Saves took quadratic time

SGLang saves 128 pages a call, and gives the whole prefix with each. The backend named all of it twice, and the client hashed up to 16,384 of its keys.

| 32,768 pages of 4 KiB, in three alternating runs | Before, s | After, s |
|---|--:|--:|
| Name only a batch's own groups, and keep the last prefix's keys | 7.8, 7.3, 8.4 | 4.9, 5.1, 6.0 |
| On top of that, calls of 32 MiB (the machine was busier) | 10.9, 14.9, 15.6 | 1.5, 1.8, 1.4 |

Giving the client only the last thousand keys was rejected. Under a quota a save refreshes its prefix, so a long prompt would lose its middle.

## Restores

Milliseconds, the median of five, before calls grew. The floor is one call of the plain client for the same objects.

| Pages | Lookup | Through the backend | The client, 128 a call | The floor |
|---|--:|--:|--:|--:|
| 8 of 8 KiB | 1.9 | 2.5 | 2.0 | 2.0 |
| 2,048 of 8 KiB | 16 | 123 | 103 | 36 |
| 16,384 of 8 KiB | 89 | 796 | 676 | 243 |
| 8 of 512 KiB | 1.5 | 2.2 | 1.8 | 1.8 |
| 128 of 512 KiB | 2.3 | 9.8 | 9.0 | 7.5 |
| 1,024 of 512 KiB | 7.1 | 92 | 70 | 44 |

So the gap is the pause between calls, and not Python. With calls of 32 MiB, 2,048 pages of 4 KiB took 46, 59 and 61 ms against 101, 69 and 103.
For 32,768 the noise hid any gain: 2.1, 2.2 and 1.1 s against 1.6, 2.4 and 3.4.

Pages over 256 KiB still go 128 a call, since a larger call could outlast the timeout on a slow link. Reading the next batch ahead would close that gap, and was not built.
SGLang also has one thread for restores, so a small one waits behind a large one.
