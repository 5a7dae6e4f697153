# Python and the engines: measurements

A record of runs from before release 0.2.0 until shortly before 0.6.0. Its runs on a GPU are of a commit that led to 0.2.0.

Each table is one run. All are over loopback: the pool ran on the same machine as its client.

## On a GPU

These are from 5 January 2027, on one NVIDIA H200 in a virtual machine with 16 Intel Xeon cores, with PyTorch 2.11. The model has
Llama-3-8B's shape and random weights. Its state is 512 MiB for 4,096 tokens, and 4 GiB for 32,768. The pool was that of ebfa6e6: five
nodes on the same machine, with the default redundancy, and everything in memory.

**That is kinder than a network.** Loopback carried about 17 GB/s. Behind a link of 25 Gbit/s, the two restores would take at least 172 ms
and 1,374 ms. That is longer than this GPU needs to recompute them, and the connector would then recompute, unless the GPU were busy.

### The mover beside a model in plain PyTorch

`./dev test gpu benchmark --repeats 3 --seconds 3`. This is the connector's mover beside [a stand-in model](../../tests/gpu/llama.py), without vLLM. Every restore is compared with its source, and so are the logits that follow.

| 4096 tokens, ms | Median | Least | Most |
|---|--:|--:|--:|
| first token, recomputed | 108.0 | 107.2 | 108.9 |
| restore into paged blocks | 33.1 | 30.7 | 34.1 |
| first token, restored | 50.3 | 46.9 | 55.1 |
| restore into host memory | 31.2 | 31.1 | 34.0 |

| 32768 tokens, ms | Median | Least | Most |
|---|--:|--:|--:|
| first token, recomputed | 1280.5 | 1275.9 | 1283.3 |
| restore into paged blocks | 235.9 | 235.2 | 256.2 |
| first token, restored | 267.9 | 266.0 | 285.4 |
| restore into host memory | 218.3 | 207.6 | 232.2 |

| 4096 tokens and 32768, ms | Median | Least | Most |
|---|--:|--:|--:|
| short restore, alone | 35.3 | 35.2 | 35.3 |
| short restore, behind a long one | 37.1 | 34.0 | 37.9 |

| Gaps between tokens, ms | Median | p99 | Longest | GB/s moved | p99 over the quiet one |
|---|--:|--:|--:|--:|--:|
| CUDA graph, beside nothing else | 8.17 | 8.28 | 9.05 | 0.00 | 1.00 |
| CUDA graph, beside the pool's traffic alone | 8.24 | 9.80 | 10.07 | 17.36 | 1.18 |
| CUDA graph, beside the mover | 8.37 | 8.91 | 9.84 | 15.75 | 1.08 |
| eager, beside nothing else | 13.20 | 25.00 | 30.67 | 0.00 | 1.00 |
| eager, beside the pool's traffic alone | 14.21 | 25.68 | 25.98 | 18.79 | 1.03 |
| eager, beside the mover | 29.16 | 42.76 | 44.97 | 17.36 | 1.71 |

For the last table, 16 requests decode while a long restore and a short save are always under way. "The pool's traffic alone" moves the
same bytes to and from host memory, without the mover.

| Target | Asked | Reached |
|---|--:|--:|
| A restore into paged blocks, over the same into host memory | 1.15 | 1.06 at 4,096 tokens, and 1.08 at 32,768 |
| A short restore behind a long one, over its time alone | 1.5 | 1.05 |
| The p99 gap between tokens, over that with no mover, with CUDA graphs | 1.2 | 1.08 |
| The same without CUDA graphs, as under `--enforce-eager` | 1.2 | **1.71: a miss** |

Without CUDA graphs a step is bound by Python, and the mover's threads compete with it for the interpreter
([the journal](../engines-first-token.md#without-cuda-graphs-the-mover-slows-decoding)).

### In real vLLM

`./dev test gpu vllm`, with vLLM 0.36.0 and the connector's default settings. Each restored prompt gave exactly the log-probabilities
that it gave from vLLM's own cache.

**This was vLLM without its compiled kernels,** which could not be installed on that machine. Its scheduler, workers and model were its own.
It ran with Triton's attention and PyTorch's plain operations, and with CUDA graphs only for steps that just decode. It therefore recomputes more
slowly than an ordinary installation does. Take the time to recompute from the tables above, which are the less flattering.

| First token after 4096 tokens, ms | Median | Least | Most |
|---|--:|--:|--:|
| recomputed, without kvtarn | 178.3 | 177.9 | 180.8 |
| from vLLM's own cache, without kvtarn | 13.7 | 13.1 | 14.4 |
| recomputed, with kvtarn | 183.8 | 182.7 | 184.4 |
| from vLLM's own cache, with kvtarn | 18.8 | 17.4 | 19.1 |
| restored from the pool | 55.5 | 54.1 | 56.3 |

| First token after 32768 tokens, ms | Median | Least | Most |
|---|--:|--:|--:|
| recomputed, without kvtarn | 4463.7 | 4462.5 | 4468.2 |
| from vLLM's own cache, without kvtarn | 26.8 | 24.0 | 27.1 |
| recomputed, with kvtarn | 4473.7 | 4470.8 | 4473.8 |
| from vLLM's own cache, with kvtarn | 34.5 | 33.0 | 35.9 |
| restored from the pool | 268.5 | 259.1 | 272.8 |

| Gaps between tokens, ms | Median | p99 | Longest |
|---|--:|--:|--:|
| alone, with kvtarn | 8.72 | 9.12 | 9.24 |
| alone, without kvtarn | 8.72 | 9.09 | 9.33 |
| beside long hits, with kvtarn | 8.78 | 59.56 | 68.75 |
| beside long hits, without kvtarn | 8.67 | 59.59 | 66.02 |

For the last table, 16 requests decode, and a cached prompt of 32,768 tokens arrives every half second. With kvtarn it is restored from the
pool. Without, it hits in vLLM's own cache. The p99 is the same, and is set by the steps that take in those prompts.

The connector adds 5 to 8 ms to a hit in vLLM's own cache, since it still looks the prompt up.

### Tests

`./dev test gpu` passed its 22 tests. The engines suite's tests of two Llama servers and of Gemma 3 were also run on the GPU, on that same vLLM.
13 passed, none failed, and the machine's time ran out before the other four ended: those in which the pool fails. Qwen3-Next could not
start there, for want of a compiled kernel.


## vLLM on a CPU, behind a shaped link

`./dev test engines first-token` times real vLLM 0.32 with a small Llama, over a loopback device that is shaped to the rate shown. It has
**not been run on a quiet machine.** These two runs, of 5 January 2027, shared 32 Intel Xeon cores with other work. The same recomputation
varied threefold within each, so they do not show that either target below is met.

| First token, median of 7, ms | Load average about 70 | Load average 120 to 220 |
|---|--:|--:|
| 2 Gbit/s: a hit of 1,025 tokens, alone | 93 | 298 |
| 2 Gbit/s: the same, behind a hit of 8,193 | 150 | 471 |
| 50 Mbit/s: a miss of 4,097 tokens | 1,945 | 13,470 |
| 50 Mbit/s: the first hit, before anything is known of the link | 1,561 | 8,392 |
| 50 Mbit/s: six later hits | 2,860 | 19,297 |
| Of 200 misses, those with no step added | 131 | 61 |

- A short hit behind a long one should take at most 1.5 times its time alone. It took 1.6 times, in both runs.
- On a slow link a hit should take at most 1.1 times a recomputation. Every one was recomputed, as it should be, but the later ones took 1.4 to 1.5
  times as long as the misses between them. A silent load is now [awaited for half the time of recomputing](../engines-giving-up.md), so a server that has not yet learned that its link is slow
  will miss this target.
- A miss adds a step only if its lookup takes over 3 ms, as many did on so busy a machine. A test shows that it adds none otherwise.

## Beside offloading and Mooncake Store

`./dev test engines fleet --rounds 3` runs SmolLM2-135M in bfloat16 on four servers of vLLM 0.36, on a CPU, with links of 1 Gbit/s and blocks of 32 tokens. Ten chats and ten agents take six turns each.
Every cache has 1,536 MiB of host memory in all. kvtarn has its default settings and its parity, and the others keep no redundancy. Offloading has plain copies in place of its GPU kernels.
The figures cover the 100 turns after the first ones, and no cache of whole blocks can compute fewer than 17,155 tokens.

| Routing | Cache | Tokens computed | Mean first token in each round, ms | Link bytes for a restored byte |
|---|---|--:|--:|--:|
| Sticky | **kvtarn** | 17,155 | 339, 261, 264 | 0.68 to 0.69 |
| | Mooncake Store 0.3.15 | 18,117 | 366, 362, 404 | 1.05 to 1.07 |
| | vLLM's offloading | 30,119 | 364, 384, 474 | 0 |
| Random | **kvtarn** | 17,155 | 444, 374, 358 | 0.90 to 0.93 |
| | Mooncake Store 0.3.15 | 18,374 | 409, 394, 491 | 0.97 to 0.98 |
| | vLLM's offloading | 73,669 | 791, 825, 905 | 0 |

With `--mib 768`, kvtarn computed 17,155 tokens in each of two sticky runs, and 17,219 in a random one. Its links then carried 1.09 and 0.97 bytes for a restored byte.

The caches took turns on seven cores of a machine whose load average was between 12 and 92. It was over 45 in kvtarn's first round and in the others' third. Trust the counts, and take times within a fifth for ties.

## Conversations on a fleet

`./dev test engines chat [--chunk-tokens N]` runs SmolLM2-135M-Instruct in float32 on vLLM 0.32, with blocks of 32 tokens. It has two chats of six turns, and two agents' loops of eight.
The *sticky* server has no connector and gets every turn. The fleet's two servers take turns, and empty their own caches before each. These are counts from one run, and not times.
That run had no [tails](../../docs/vllm.md#tails), so it shows what a hit costs that must end with a chunk, as for a model with windows.

| Prompt tokens computed | Chat | Over the sticky server's | Agents | Over the sticky server's |
|---|--:|--:|--:|--:|
| No cache | 10,187 | 7.52 | 20,655 | 5.74 |
| Sticky server | 1,355 | 1 | 3,599 | 1 |
| Fleet, chunks of 256 tokens | 2,251 | 1.66 | 5,551 | 1.54 |
| Fleet, chunks of 128 tokens | 1,867 | 1.38 | 4,527 | 1.26 |

All 28 answers of each fleet had the same tokens as without the connector.

## Python beside C++

This and the rest are from 4 January 2027, on a virtual machine with 32 Intel Xeon cores. **Other work kept its load average
between 40 and 100.** The times are therefore several times an idle machine's.

`./dev test python speed`: three metadata servers, four nodes, two replicas. The languages take turns, nine times.

| Restore | C++, median ms | Python, median ms | Python's share of the speed |
|---|---|---|---|
| 1 chunk of 16 MiB | 10.32 | 10.43 | 99% |
| 16 chunks of 16 MiB | 60.77 | 64.28 | 95% |
| 16 chunks of 64 pieces of 256 KiB | 85.07 | 88.03 | 97% |
| 128 pages of 64 KiB | 10.00 | 10.41 | 96% |
| 1 object of 8 MiB | 7.08 | 7.39 | 96% |
| 1 page of 64 KiB | 0.475 | 0.553 | 86% |

The target is 90%. A lone page misses it, and is left out of the benchmark's verdict: it is there to price a round trip. A
batch of 128 pages is 6.8 times as fast as 128 calls, and takes 1.4 times as long as the same bytes in one object.

## LMCache's benchmark

`./dev test engines compare`: `lmcache bench l2` with verification, one storage process and one copy for each store.

| Batch | Store | Store, p50 ms | Lookup, p50 ms | Load, p50 ms | Load, GB/s |
|---|---|---|---|---|---|
| 128 x 64 KiB | kvtarn | 15.04 | 3.83 | 12.46 | 0.67 |
| 128 x 64 KiB | Redis | 13.99 | 3.87 | 9.61 | 0.87 |
| 128 x 64 KiB | Mooncake | 32.21 | 1.7 | 6.44 | 1.30 |
| 8 x 16384 KiB | kvtarn | 76.49 | 2.79 | 61.06 | 2.20 |
| 8 x 16384 KiB | Redis | 162.37 | 0.56 | 249.82 | 0.54 |
| 8 x 16384 KiB | Mooncake | 95.91 | 0.66 | 102.75 | 1.31 |

kvtarn was the fastest with large objects, and the slowest to load small ones. The small loads are within this machine's noise:
in two earlier runs kvtarn, Redis and Mooncake took 15, 15 and 16 ms, and 8, 17 and 23 ms. Mooncake's lookups were the fastest
of the small batches in all three. Only kvtarn checksums what it moves.

Redis is Debian's, with persistence off, through LMCache's own adapter. Mooncake Store is 0.3.13.post1 over TCP, with its
connection pool on and 1 MiB slices. LMCache's adapter for it is not in LMCache's wheel, so it goes through
[a connector of ours](../../tests/engines/mooncake_connector.py) that makes its zero-copy batch calls.

## The first token with transformers

`OMP_NUM_THREADS=2 examples/restore_prefix.py`, for a prompt of 4,100 tokens: 3,160 ms computed, and 214 ms with 4,096 tokens
restored. Both processes chose the same token.
