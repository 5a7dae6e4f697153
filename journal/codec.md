# A codec for bfloat16

Shipped in 0.6.0. [docs/packing.md](../docs/packing.md) has the format.

A restore already waited about as long as its link allowed, so only fewer bytes could shorten it. A trial had found that general
codecs either gain nothing on attention state (lz4: 1.00) or are too slow (Huffman on byte planes: 1.46 times, at 2.3 GB/s), and that
three bits of exponent over a base for each channel give 1.41. But that trial unpacked at 7.6 GB/s with no checksum, had one format
for AVX2 and another for AVX-512, and made a restore at 100 Gbit/s slower.

## Patches in place of escapes

The trial kept seven exponents, and an eighth code that meant "take the next byte of a second stream". That needs an instruction that
expands a vector by a mask. Only AVX-512 VBMI2 has one for bytes, and Highway 1.0.3 has none.

| | Exponents kept | Exceptions | Each costs | Ratio |
|---|--:|--:|--:|--:|
| Escapes | 7 | about 4.3% | 8 bits | 1.41 |
| **Patches: a place and five bits** | 8 | 1.5% | 16 bits | 1.42 |

The lower tail halves with each exponent, so the eighth pays for the places. The vector loop then has no masks and no branches. No bit
leaves its 16-bit lane, so every vector width gives the same bytes. AVX-512, AVX2, SSSE3, the scalar target and NEON (under QEMU) gave one
checksum. The file also passed its tests on Highway 1.4.

The parts of an object share its room for patches. Room for each part would save a copy of a thirtieth of the bytes, but then one unusual layer
would make the whole object raw.

## Bases

On 4,096 tokens of prose and code in SmolLM2-135M, as objects of 256 tokens. There is room for 2.83% of patches.

| The base is the mean exponent | Patches, % | In the worst object |
|---|--:|--:|
| **of 32 tokens, less 4** | 1.55 | 1.78 |
| less 3.75 | 1.62 | 1.79 |
| less 4.25 | 1.73 | 2.08 |
| less 4.25, from 16 tokens | 1.91 | 2.04 |
| less 4.25, from 8 tokens | 2.54 | 3.06 |
| less 4.25, with zeros counted in full | 2.26 | 2.71 |
| less 4.25, shared by 64 channels | 3.25 | 3.73 |

Two unit tests found mistakes here. Exponents were first clamped to within 11 of the *largest*, so one huge value spoiled its channel. And the
sampled tokens were evenly spaced, so state with a period showed the same token 32 times. With the second largest and uneven spacing, the figures are 1.52 and 1.66.

For a while the packed size was exactly 23/32 whatever the layout, so that a reader could work out the raw size from it. Pages of 32 tokens
then overflowed one time in five, and pages of 16 always, since their bases took the room. The pool now records the raw size. Pages of 64, 32 and 16
tokens take 0.721, 0.729 and 0.745, and 446 of 448 fitted.

## Speed

These are GB of raw bytes a second on one core of an Emerald Rapids VM, whose other cores were all compiling. The objects are of 4 MiB, in a GiB of memory.
Each figure is the median of 21 turns, taken alternately.

**The roofline.** One core reads memory at 9.5, since it can have only so many misses in flight. It streams writes at 20, and a plain copy runs at 9.2.
XXH3 of bytes in the nearest cache runs at about 40. Unpacking reads 23/32 of the bytes, so it could reach 13 if all else overlapped.

| Unpacking, with the raw checksum | Aligned buffer | 16 bytes off |
|---|--:|--:|
| The first version, with a pointer to the bases of each 64 bytes | 5.4 | 4.1 |
| A pointer for each KiB, and writes of whole cache lines only | 7.6 | 7.3 |
| The same without its prefetches | 6.3 | |
| Each tile written a KiB at a time, between the units of the next | 8.7 | |
| **In five steps, with the checksum between them too** | **9.4** | 9.3 |

Prefetching three times as far, or into the nearest cache, changed nothing. Narrow vectors cost little, as memory is the limit:

| | AVX-512 | AVX2 | SSSE3 | Scalar |
|---|--:|--:|--:|--:|
| Unpack | 9.4 | 8.6 | 7.8 | 2.3 |
| Pack | 4.3 | 4.0 | 3.5 | 1.4 |

The checksum used AVX-512 in all four. Packing reads a sample first and then finds each patch's place with scalar code. No request waits for it, so it was left there.
Random bytes are turned away in a microsecond.

**Near hits** were slower than their kernels, for two reasons.

| From a slot, verified | Before | After | What changed |
|---|--:|--:|---|
| Raw | 6.1 | 8.6 | They copied, summed and wrote 16 KiB in turn. They now take the unpacker's way out. |
| Packed | 6.3 | 9.4 | The stored bytes were summed first, only to prove the header's checksum. A client now remembers the latest that it has proved. |

So a client's first hit on an object still runs at 6.3. Binding the raw checksum into the pool's would mend that too, but changes what nodes check.
The aim was 10 on a core. This machine's plain copy does not reach it.

Through a real client and node, on four cores of the same busy machine, a packed near hit of 512 MiB ran at 9.0 on one thread (5.5 the first time) and 27 on four.
A raw one ran at 7.5 and 22. `./dev measure packed` restored 256 MiB in 67 ms against a raw 90 at 25 Gbit/s, and in 38 against 38 at 100, where the four cores were the limit.

## Highway's library is not linked

Loading `libhwy.so` 1.0.3 takes a process from 1.9 ms to 6.8, since it calibrates a timer. Every command and every import would pay that. The kernels
need only the headers, and choosing among them takes three calls of `__builtin_cpu_supports`. So the wheel and the Debian package need nothing new.

## The adapters

vLLM's tensors say `[block, head, token, keys and values]`, which is true on GPUs. It was a wrong guess that it is true on CPUs. With AMX, keys are
interleaved by 16 tokens, and that layout needed 4.7% of patches, so nothing was packed. Rows of 16 tokens need 1.5%. Other CPUs' kernels transpose
the keys and not the values, which no one layout describes. They were not tried, and neither was a GPU. Behind LMCache, which
does not know of the interleaving either, the same state overflowed.

A publish has one layout, while one of vLLM's or LMCache's may hold several groups of layers. It takes the commonest. Groups that have another may stay raw.
