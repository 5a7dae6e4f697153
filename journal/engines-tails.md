# Hits that end with a block

**Shipped.** On four real vLLM servers, kvtarn computed 25,710 tokens behind a sticky router and 28,589 behind a random one. Mooncake Store computed 18,117 and 18,374.
Nothing had been evicted. All of the gap was that a hit ended with a chunk of 256 tokens, while vLLM's blocks had 32. `./dev test engines fleet` is that comparison, and
[its results](results/python-and-engines.md#beside-offloading-and-mooncake-store) are kept apart.

## The options

The fleet's 120 turns were replayed on an LRU. With raw tails it gave the real fleet's 17,155 tokens where there was room to spare, and in 780 MB the 19,587 of one real run. In this table all state is packed.

| | Tokens computed | Keys | MB written | Tokens in 760 MB |
|---|--:|--:|--:|--:|
| Chunks alone, as before (with no cache in the engines) | 28,579 | 123 | 676 | 28,579 |
| Every block a key, in runs | 17,155 | 1,020 | 686 | 17,155 |
| One object for a tail, keyed by its last block | 17,155 | 228 | 946 | 17,475 |
| **A key for each block of a tail** | 17,155 | 461 | 889 | 17,155 |

- **Every block a key** writes nothing twice. But a GPU's blocks have 16 tokens, so every prompt would have sixteen times the keys, to hold and to look up, for ever.
  A tail's cost is for each request, so it vanishes beside a long prompt. `chunk_tokens` still gives this option.
- **One object for a tail** has fewer keys. But a chat's tail is written again in each turn, and a prompt that parts from it anywhere gets nothing, as when an answer comes back as other tokens.
- **Never saving a chunk whole once it was begun in blocks** was not tried. Each turn would leave such a chunk, and each would cost every later lookup fifteen more keys.

The keys of chunks did not change, and a tail's keys follow from the tokens alone.

## A pool that is just too small

With 768 MiB the live state is 93% of the pool, and a tail whose chunk has been filled is dead weight until it is evicted.

| Each adds to the first | Sticky | Random |
|---|--:|--:|
| Tails | 18,883 | 18,499 |
| No lookup for a tail's blocks that the engine has and will not save (kept) | 19,587 | 17,667 |
| That, and tails published as the deepest chunks, to be evicted first (dropped) | 19,363 and 18,819 | 18,371 |
| That lookup left out, and tails that pack (kept) | 17,155 and 17,155 | 17,219 |

The first guess was the order of eviction, and it was wrong. The tails were raw. With AMX a block of 32 tokens is two rows, whose bases take what packing saves.
A layout that follows the tiles of the values packed 72 of 75 real blocks. One that follows the keys, in rows of two values, packed all, for three times the processor time.

## What tails cost

A real connector saved a prompt of six chunks and four blocks, with four heads, and was asked for it twice more. Frames are those that three metadata servers received, less heartbeats, from one run. They are good to a few.

| | One rank, before | After | Four ranks, before | After |
|---|--:|--:|--:|--:|
| A miss: keys looked up | 6 | 6 | 6 | 6 |
| Its save: keys; runs | 24; 3 | 40; 4 | 24; 12 | 40; 16 |
| Frames for both, with the nodes' reports | 37 | 32 | 87 | 100 |
| A hit in the engine: keys; frames | 6; 3 | 10; 3 | 6; 3 | 10; 3 |
| A restore: keys; frames | 30; 6 | 50; 12 | 30; 15 | 50; 11 |

Behind a sticky router, the links carried 0.47 bytes for a restored byte before, and 0.68 after. Tails are written, and take free memory that near copies would have borrowed.
That misses the aim of 0.65. What was not tried: tails without parity, and a read that does not count as a use when its tail is about to be replaced.

## Not built: one caller for a server, and one lookup for a restore

Each rank is still a client, with runs of its own, and looks up what it loads. A chunk's keys already share a group, so neither step will need other keys.
They pay only together. This is calculated for eight ranks, objects of 2.75 MB and eight restores of each chunk, from 276 µs for a Put's life, 13 for a lookup, and a guess of 2 for each further key of a run:

| The metadata servers' µs for a chunk | |
|---|--:|
| Today: runs of three chunks for each rank | 1,200 |
| A run for a chunk across its ranks, which each rank looks up | 1,210 |
| Today's runs, and the scheduler's answer handed to the ranks | 1,100 |
| Both | 490 |

Both together need:

- Staging that a host's ranks share and a GPU can pin, and runs of 22 MB where the limit is 8 MiB.
- A scheduler's lookup that counts toward a crowd only if a read follows. It comes before vLLM has looked in its own cache, and a rank that was not counted asks again.
- Asking for every object of a chunk, where one now stands for the rest. With today's runs that would make each hit in the engine's own cache dearer.
