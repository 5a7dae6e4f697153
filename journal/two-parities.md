# Two parities

Shipped in 0.6.0, and off by default.

## The problem, and how we knew

With one parity, any two nodes that die together lose objects. When a tenth of 48 servers die, [82% of long conversations](conversation-in-its-group.md) stay whole. The only remedy was three whole copies, at three bytes a byte.

## The choices

| Question | Choice | Why |
|---|---|---|
| The code | RAID 6's, from ISA-L | Its first parity is the XOR, so no stored byte changes. Debian has the library, and the wheel grows by 380 KB. |
| How an object says that it has two | `wanted_replicas` is k + 2 | No message, log entry, row or index bit is added. Older nodes would take such a row for damage, so SSDs and kept memory become format 4. |
| The kernel | The same loop XORs all inputs. Each input whose factor is not one is then added again, times that factor less one. | One path, in which the first parity never calls the library's multiplication. |
| A reader that lacks two data pieces | It parks the second parity in the place of one, rebuilds the other with the first parity, and then has only one to rebuild. | Every transfer still writes one range, and needs no memory but the buffer. The price is one piece more on the link, and two more round trips. A filter with two outputs would save those, and was not built. |
| A repair that lacks two data pieces | It makes both in turn, in the same memory, and keeps one. | The writer's checksum covers the sums of all the data pieces. Sealing one unchecked would break R13. |
| The second parity's write | It reads and sums every data piece again. | It goes to another node at another pace. Its own sums show that it was made from the same bytes. This is most of the writer's extra CPU, we suppose; it was not profiled. |
| Racks | One may hold as many pieces as there are parities. | With a rack for each piece, 8+2 would need ten racks, and five would give 3+2. So the promise is two nodes or one rack, and not two racks. |
| The index | Replicas beyond the fifth stay in the overflow list, at 16 bytes each. | A wider row would have cost every pool. |

## Measured

All runs are on four cores of a busy machine, alternately.

**Survival.** 48 nodes with no labels hold 100 conversations of 16 turns. In each of 20 draws some are paused until they are absent, and every conversation is looked up. Then one more draw is killed, and every byte is restored and compared.

```sh
./dev measure prompts --nodes=48 --chunks=64 --system-chunks=0 --chunk-bytes=32768 --least-piece=4096 --deaths=5 --parities=2 --data-pieces=4
```

| Whole, of 100 | 4+1 | 8+2 | 4+2 |
|---|--:|--:|--:|
| Five die: the mean; the worst and best draw | 81; 73, 85 | 95; 91, 98 | 98; 95, 100 |
| Restored after the kill | 78 | 94 | 98 |
| Sixteen die | 17; 9, 24 | 27; 18, 33 | 46; 32, 53 |
| Restored after the kill | 18 | 31 | 49 |

**Coding agents,** on 24 servers, with seeds 1, 2 and 3. This is a miniature: chunks of 32 KiB, too small for near copies, and links of 125 Mbit/s. No restore failed, and no byte was wrong.

```sh
kvtarn bench replay --workload=coding --load=50% --mtu=9000 --link-queue=2MB --seconds=60 --memory=26MiB --ssd=52MiB --seed=1 --parities=2
```

| | 4+1 | 8+2 | 4+2 |
|---|--:|--:|--:|
| Mean wait, ms | 251, 205, 247 | 317, 220, 248 | 243, 211, 248 |
| p99, ms | 1,312, 1,056, 1,359 | 1,782, 1,091, 1,277 | 1,304, 1,059, 1,267 |
| Hits, % | 94.9, 92.5, 92.9 | 89.2, 92.2, 92.9 | 94.1, 92.4, 92.7 |
| CPU s/GB, all processes | 9.9, 9.4, 8.7 | 12.7, 13.1, 11.4 | 8.9, 10.6, 9.6 |
| Of that, the metadata servers | 2.0, 2.0, 1.8 | 2.5, 2.6, 2.4 | 2.0, 2.3, 2.1 |
| The cores were busy, % | 48, 53, 42 | 74, 85, 54 | 57, 66, 56 |

The first run of 8+2 is not valid: it is 6.9 points under the ideal LRU. It lost 6.6 of them to chunks that were still being written, while its load generator ran up to 48 ms late.
The cores were shared with compilers, so that may be the machine's doing, but it was not run again. 8+2 also filled the pool to 90% where 4+1 filled it to 95%. We did not find out why.

**One server, with no cap on its link.** `kvtarn bench rate --nodes=11 --meta=1 --memory=256MiB --chunks=16 --seconds=1s`, with chunks of 16 MiB.

| | 4+1 | 8+2 | 4+2 |
|---|--:|--:|--:|
| Publish, Gbit/s | 30.4, 27.3, 27.8 | 21.8, 22.3, 22.5 | 21.0, 19.9, 22.3 |
| The writer's CPU, s/GB | 0.34, 0.38, 0.37 | 0.59, 0.55, 0.55 | 0.61, 0.62, 0.58 |
| All CPU | 0.90, 0.99, 0.96 | 1.31, 1.23, 1.23 | 1.35, 1.37, 1.26 |
| Restore, Gbit/s | 59, 61, 57 | 50, 52, 57 | 56, 57, 59 |
| All CPU | 0.43, 0.43, 0.46 | 0.50, 0.50, 0.47 | 0.47, 0.45, 0.45 |

With one parity, on eight nodes, 827d01ce published at 28.3, 27.8 and 29.0 Gbit/s, and this code at 27.4, 27.2 and 28.2. That is 2.5% less in each pair, though the writer's CPU is within 1.5%.
Restores went at 55, 56 and 55, and now at 56, 54 and 60.

**The index,** in bytes of heap for each key, in a table of two million objects or half a million runs. A row is still 128 bytes, so objects with one parity cost what they did.

| | 4+1 | 8+2 | 4+2 |
|---|--:|--:|--:|
| A key by itself | 147 | 236 | 165 |
| A key in a run of 16 | 55 | 64 | 59 |

## The default stays 4+1

8+2 takes the same space and loses a quarter as many conversations when a tenth of the fleet dies. But it pays every day: a third more CPU for agents, a quarter more on the metadata servers,
and no shorter wait. Objects under 2 MiB and pools under eleven nodes also pay in space. What a rare loss takes can be computed again.

4+2 surprised us. It waited no longer than 4+1, and lost under a point of hits, because this workload has nearly all its hits in any case. A pool that is short of space would lose more.
It is the shape to choose where nodes often die together, if a sixth of the cache can be spared. Otherwise choose 8+2.

## Wrong guesses, and what is open

- We had calculated 74% for 4+2 when 30% die. That is for a prompt on six fixed nodes. Its group has eight, like that of 4+1, and a third of the nodes left 46%. A group of six was not tried.
- The first scenario for the check of two lost pieces passed with the check taken out: it looked only at the end, when the object was a miss either way. It now requires that no rebuilt piece was ever published.
- Seed 4892 left an object in too few racks for good. A node with a piece in both tiers counted as two of its rack, which had made no difference while one was the limit. It is now a scenario.
- Objects that have lost two pieces are not repaired ahead of those that have lost one.
- No shape has been run at full size, or with near copies.
