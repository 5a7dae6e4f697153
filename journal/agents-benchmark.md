# A benchmark of real agents

Shipped in 0.6.0, and frozen before any work on packing or near copies. Neither could have been measured. The generators' bytes are random, and their agents pause for at least 0.4 cachefuls
of other traffic, where real ones pause for 0.016.

## The traffic

The source is 370 runs of coding agents, from `callanjfox/kv-cache-tester` (94f6046, Apache-2.0), cut at four hours. The generator has quantiles of their turns, pauses, growth and first prompts.
A quarter of the runs have a long context. The others are compacted at 157,000 tokens. One turn in ninety rewrites all but its first 13,000. Sub-agents made 0.4% of the bytes, and are left out.

| Thousands of tokens | p10 | p50 | p90 | p99 | Mean | Hits of an endless cache |
|---|--:|--:|--:|--:|--:|--:|
| The trace | 38 | 96 | 208 | 533 | 116 | 96.3% |
| The first fit, five seeds | 30-35 | 87-98 | 214-337 | 623-769 | 118-135 | 95.7-96.3% |
| **As frozen, six seeds** | 29-33 | 81-96 | 152-266 | 443-609 | 106-121 | 95.3-96.1% |

The first fit drew a run's length and its first prompt independently, which gave the longest prompts too many turns. Runs with a long context now have 0.45 of the others' turns.

## The shape

| Choice | Other options |
|---|---|
| Sizes are a 256th, and times a tenth | At a fiftieth of the time, the shortest pauses would be under the 200 ms that stand for computing. |
| A chunk is 1,024 tokens, or 256 KiB | The trace has no finer grain, and 256 tokens would be 64 KiB. |
| The SSD is five times the memory, and not twenty | Live agents hold about 1.3 times the memory, so more changes no hit in 41 minutes. It would take 190 GB here, and four times as long to fill. |
| The pool is filled with agents' earlier prompts | Only 4% of the load is new, so that alone would take 13 minutes to fill it. |
| Agents are added until the load is met | With a rate of arrival, the heavy tails would move the load from seed to seed. |
| The generator routes | `Route` guesses conversations from chunks, and takes the turn after one that added no chunk for a new conversation. That is a third of them. |

**A wrong guess.** A first trial of 120 s lost 31 points of hits to Puts that were still being written, since its filling asked for more than the links carried. A run that is too short is now refused.

**What it flatters.** Links are 25 times slower than real ones and memory is not, so a copy within a server looks nearly free. There is no write budget.

## The bytes

Each value is normal, with a scale for its plane, its channel and its token. A unit test holds them to real state: an exponent has at least 2.96 bits, and 2.49 given its channel.
With three bits for an exponent and the best base for each channel, they pack by between 1.41 and 1.427, which is what SmolLM3 and Granite give. Without the tokens' scales they would be a plain normal, of which fewer values escape.

## 0.5.0 on it

This is 4660a828 with only the benchmark added (ed65e5de and 2e6ab541), on 32 idle cores of an AMD EPYC, a fifth of which were busy. Every run was valid, with no failed restore and no wrong byte. The pool was 97% full.

| Case, seed | p50, ms | p99 | Longest | Mean of hits | Over a perfect link's | Hits, %; ideal | CPU s/GB |
|---|--:|--:|--:|--:|--:|--:|--:|
| `sticky`, 1 | 224 | 2,209 | 4,973 | 367 | 0.96 | 92.9; 96.1 | 3.9 |
| `sticky`, 2 | 186 | 2,307 | 5,457 | 349 | 0.95 | 92.7; 95.5 | 3.7 |
| `sticky`, 3 | 204 | 2,112 | 4,878 | 338 | 0.98 | 93.1; 95.8 | 3.8 |
| `scattered`, 1 | 224 | 1,395 | 2,001 | 300 | 1.06 | 94.7; 96.1 | 3.7 |
| `engine-cache`, 1 | 1 | 973 | 1,915 | 251 | 1.01 | 85.5; 86.1 | 4.3 |

The timeout of 30 s is over five times the longest wait. Times ten, these are real seconds: a median of 2.0 s and a mean of 3.4 to 3.8, as a simulation of the real trace gave (2.5 and 3.6). Its p99 was 16 s, against 22 to 24 here.
Nearly all lost hits are of chunks that were still being published: behind sticky restores, the p99 of a publish was 8 to 20 s. The mean is under a perfect link's, probably because a writer's own node takes a piece.
