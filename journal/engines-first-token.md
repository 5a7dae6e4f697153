# The last stretch to the first token

*This shipped. Its rule for giving a load up has since been [replaced](engines-giving-up.md).*

A user waits for the first token, and the last stretch of a restore is the engine's adapter. The first vLLM connector moved the right
bytes, and little else could be said for it. Running it with today's models showed these faults:

| Fault | What was seen |
|---|---|
| Hybrid models | Qwen3-Next died at start-up. On Gemma 3's pattern, the connector cut vLLM's own cache from 704,555 tokens to 174,720. |
| State that all ranks share was stored by each | Eight times the bytes for latent attention on eight ranks |
| A short load waited for a long one | 1,590 ms in place of 185 |
| Steps to the first token | 1 without the connector, 2 on a miss and 4 on a hit |
| A prefill server answered before its saves had landed | 5 of 10 immediate hand-offs were partial |
| Copies ran on the engine's thread and stream | Up to 2 GiB in a step |

[engine-adapters.md](engine-adapters.md#our-own-connector-or-a-tier-under-vllms) says why we mended our own connector, and did not
move under vLLM's. [The results](results/python-and-engines.md) have the figures in full. An option below that has no
number was judged by reading, and was not built.

## What an object is

vLLM divides a model's layers into *groups* that keep the same kind of state. Each group has its own keys, since each needs different
chunks: full attention needs all of them, a sliding window needs the last few, and a recurrent layer needs one state.

Saving the window at every chunk would let a hit end anywhere. In Gemma 3 five layers of six have windows, so it would take several times
the room of the rest. We save windows and states only at *checkpoints*: at the end of a prompt, and where a prompt parts from one that the
pool has seen. The price is that a shared system prompt hits from the third request on, and not from the second.

A chunk is cut into one object for each KV head, up to eight. An object then says nothing of how many ranks a server has, so servers of
different sizes share it. The price is eight times the keys, and objects of 4 MiB in place of 32 for Llama-3-8B.

## A ring, and not the engine's blocks

Reading straight into the engine's blocks would save a copy on a CPU. It is impossible on a GPU, so the path that we test most would not
be the one that a fleet runs. A block would also receive bytes before they were verified.

So chunks pass through a fixed ring of pinned host memory, with a thread and a CUDA stream for each direction. A chunk crosses the bus in
one transfer, to one chunk's room on the device, and one kernel scatters it into the blocks of all the layers.

The thread waits for each chunk's kernel before it begins the next transfer. Commit 9e85b90 overlaps the two, with two streams and two rooms that take turns. No GPU could be had to run it,
and a race there would give wrong bytes, so it was taken out again.

The ring's slots go to the load with the fewest bytes left. That alone was not enough for a short load, which still waited for the calls that
a long one had already made. The long one's calls are now cancelled, and made again behind the short one's.

## Without CUDA graphs, the mover slows decoding

With CUDA graphs, which are vLLM's default, the mover adds 8% to the p99 gap between other requests' tokens. Without them it adds 71%, and
the target was 20%. This is not mended. On an H200, with the mover at 17 GB/s over loopback, we tried these:

| Trial | Median gap, ms | What it showed |
|---|--:|---|
| No traffic | 13 | |
| The mover | 29 to 38 | |
| The same traffic without the mover | 14 | It is not the pool's use of the processors. |
| Copies over the bus alone | 16 | It is not the bus. |
| Waiting on a blocking event, or not waiting for the stream at all | 37 to 38 | It is not a lock in the driver. |
| The mover with its copies taken out | 30 to 33 | It is the mover's Python. |
| The engine and the mover on four cores of their own | 22 | Part of the cost is getting a core back after each wait for the GIL. |
| The mover in bursts that average 4 GB/s | 14 | At a link's speed most steps are untouched, though the slowest still took 26 ms. |

Our first guess was that the dozen calls to PyTorch for each chunk were to blame, since each gives up the GIL. Keeping the tensors' views cut
them to four, and the mover added 16 ms to a step both before and after. We kept that change, as the one with which real vLLM was run.
What remains to try is the loop over chunks in C++.

## Load, or recompute

An H200 computes 4,096 tokens of Llama-3-8B in 110 ms. Their state is 512 MiB, which takes 172 ms to cross a link of 25 Gbit/s. So a
hit can be slower than a miss. A fixed threshold would be wrong whenever the link or the engine is busy. The workers time their loads and
their steps instead, and the scheduler takes the faster way. An estimate can be stale, so a load that falls behind is given up, and a
server that has stopped loading reads a few chunks now and then.
