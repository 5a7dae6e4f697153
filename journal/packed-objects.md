# Packed objects in the client

Shipped in 0.6.0. [codec.md](codec.md) covers the codec itself.

A trial had packed in Python and unpacked on one thread. It gained 28% at 10 Gbit/s and 4 to 24% at 25, and was slower than raw at 100. It also
told a packed object by its size, which a raw object can have too. The work was to put packing inside the client, on all its threads, with bounded memory.

## What the pool records

A reader must know the raw size before any byte moves, to check the caller's buffer. A row of the index is exactly 128 bytes, and had one spare bit.

| Option | Found |
|---|---|
| One bit, and a packed size from which the raw one follows | Built first. The packed size then cannot depend on the layout, and pages of 16 tokens never fitted. |
| A wider row | Every object would pay, and a row would span three cache lines. Not built. |
| **The raw size, where there is room** | A plain object has no list of members, so the list's field holds it. A packed run has one more row of 40 bytes after its list. |

The log's entry for an object grew by four bytes. The raw size is added to the key's binding, so a wrong one fails the checksum. Nodes need no codec, and check what they did before.
An older node would drop the field when it stored a row again. So drives and kept memory now have format 3.

## Claim first, then pack

Packing first was the plan, since only then is it known whether state fits. But a publish would pack keys only to hear that they exist. And it would claim only a window ahead,
while a restore that waits for Puts relies on early claims. The packed size is known beforehand, so keys are claimed as packed, and packed only with a ticket. An overflow gives up its claim and makes another.
A look at a few cache lines turns random bytes away before the first claim.

A Put keeps its packed bytes until it is stored, for the near copy. Two things could then fill the staging with Puts that send nothing:

- A sealed Put waits up to 250 ms for the rest of its call. It now does not, while any publish of the client waits for room.
- One leader is silent. A publish that has had no answer for 100 ms gives its bytes up. If it must start over, it packs again.

## A restore never waits for another's staging

Links serve restores in an order of their own. If the last in that order held the staging, the first would wait for it. A minimum for each call would bound nothing.
But the caller's buffer is longer than the packed bytes. So with the staging full they land there, and are copied out just before they are unpacked. That memory is held for a millisecond, and not for a wait on the link.

## Threads

Work goes first to the loops' parked threads, which no socket needs, and otherwise to a socket's thread, one part at a time. Raising the number in use instead was not built: it falls only slowly,
and spare threads on sockets cost CPU on slow links ([loops.md](loops.md)).

## Figures

`./dev measure packed`: 512 MiB, medians of five, taken alternately. Objects are in three pieces and their parity. The client, five nodes and the kernel's network shared **four cores** of an Emerald Rapids VM, whose other cores were busy.
Each cell is raw, then packed. CPU is the client's, in seconds for a GB of raw bytes.

| Gbit/s | Chunk | Restore, ms | Its CPU | Publish, ms | Its CPU |
|--:|--:|--:|--:|--:|--:|
| 10 | 256 KiB | 453, **328** | 0.47, 0.63 | 607, **448** | 0.87, 1.06 |
| | 4 MiB | 449, **322** | 0.41, 0.43 | 599, **436** | 0.62, 0.81 |
| | 32 MiB | 447, **322** | 0.33, 0.37 | 598, **435** | 0.44, 0.61 |
| 25 | 256 KiB | 184, **136** | 0.38, 0.49 | 246, **187** | 0.69, 0.76 |
| | 4 MiB | 182, **132** | 0.41, 0.51 | 248, **182** | 0.61, 0.74 |
| | 32 MiB | 181, **131** | 0.37, 0.41 | 243, **184** | 0.51, 0.60 |
| 50 | 256 KiB | 97, **88** | 0.40, 0.46 | **152**, 176 | 0.53, 0.70 |
| | 4 MiB | 92, **73** | 0.37, 0.39 | 191, **145** | 0.46, 0.57 |
| | 32 MiB | 91, **70** | 0.35, 0.37 | 153, **127** | 0.40, 0.52 |
| 100 | 256 KiB | **71**, 85 | 0.33, 0.44 | **160**, 190 | 0.56, 0.78 |
| | 4 MiB | **63**, 70 | 0.33, 0.39 | 156, **150** | 0.41, 0.62 |
| | 32 MiB | 65, **61** | 0.33, 0.37 | 140, **130** | 0.40, 0.55 |
| No cap | 256 KiB | **60**, 73 | 0.29, 0.39 | **135**, 162 | 0.47, 0.67 |
| | 4 MiB | **58**, 65 | 0.29, 0.37 | **118**, 130 | 0.38, 0.56 |
| | 32 MiB | **53**, 61 | 0.27, 0.35 | **104**, 123 | 0.32, 0.52 |

One chunk of 4 MiB alone took 2.1 ms raw and 2.0 packed.

Where the link is the limit, a packed restore takes 0.72 to 0.74 of a raw one's time. The floor is 0.72. **These cores could not fill 100 Gbit/s even with raw bytes,** which would take 45 ms.
So the last six rows measure processors, and there packing loses up to a fifth. That it is no slower on a full link of 100 Gbit/s is only calculated: at 0.39 s a GB, the client needs five cores for that.

**The roofline** for the CPU is 23/32 of a raw restore's 0.33, plus 0.11 to unpack: 0.35. Large chunks take 0.37 to 0.39.

| Step, at 100 Gbit/s: packed CPU, and ms | 4 MiB | 256 KiB |
|---|--:|--:|
| The first version | 0.48, 82 | 0.55, 105 |
| With the staging full, a restore asks only for the link's window; and small works are reported together | 0.41, 71 | 0.46, 85 |
| At most half the staging's size, however large the window | 0.41, 72 | 0.50, 99 |
| A run's members are staged alike | 0.38, 65 | 0.42, 79 |

Each is one series of 20 restores, and raw ones varied by a tenth between them. Reporting together took the sleeps of a small restore from 1,900 to 1,200.

The wrong guess was that the extra copy would be rare. A profile showed a seventh of all CPU in it, for a lone restore: it hands over up to four windows, and the window grows when the processors are the limit.

Landing in the staging through the cache, and not past it, gained nothing: 0.45 and 0.49, against 0.45 and 0.43.

## Not built

Unpacking straight from a socket's scratch buffer would save the staging's write and read, and should cost less than a raw restore. But a tile needs its bases and patches, which lie in other pieces,
and a range that is rebuilt from parity needs the stored bytes of its neighbours. It would take a format in which each block stands alone.

Stored bytes that are sound and fail the raw checksum end a read as `corrupt`, and no node can confirm that. Such a key stays until it is evicted or removed. Only a faulty writer can make one.
