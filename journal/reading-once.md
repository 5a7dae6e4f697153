# Reading shared state once

## The problem

With latent attention (MLA), every tensor-parallel rank holds the whole state. With fewer KV heads than ranks, several hold each head. The adapters saved such state
once, and then had every rank fetch it for itself. In real vLLM 0.32 on four ranks, at fa415bf, a prefix of five chunks cost this:

| | The link's bytes, over those needed | Lookups |
|---|--:|--:|
| Latent attention, before | 4.0 | 25 |
| Latent attention, now | 1.0 | 5 |
| Two heads and a sliding window, before | 2.0 | 18 |

These are the models whose state is small for what it costs to compute, and so the ones for which a restore pays best.

## The designs

`./dev test engines eight-ranks` has eight processes restore 2.3 GB, which is 32,768 tokens of DeepSeek-V3, behind a link of 25 Gbit/s. The processes, the pool and the link shared
ten cores of an AMD EPYC. **The machine was not quiet:** its other cores ran network benchmarks. The commit "Fetch state that several ranks hold once, and make a rank's chunk one
object" has both designs.

| | The last rank's wait, ms | Over one reader's | The link's bytes | With one rank paused |
|---|--:|--:|--:|---|
| One reader | 757 to 759 | 1 | 1.00 | |
| Each rank for itself | 6,144 | 8.09 | 8.27 | |
| **Shared memory** | 912 and 1,024, in two runs | 1.20 and 1.35 | 1.01 | The others had it all after 1.2 s. |
| Fixed shares, which the ranks broadcast | 3,795 and 4,160 | 5.0 and 5.5 | 1.01 | The others still hung after 30 s. |

The target is 1.25. Those runs were on the transfers of fa415bf. On those of ebb53f5 the ratio was 1.62, because each of the eight processes [booked the link
by its own share of it](slow-links.md#what-went-wrong). At 65a3413, on a machine that was otherwise idle, one reader took 763 ms and the last of eight 866 (842 to 893): **1.14**, with 1.00 times the bytes.

The broadcasts were Gloo's, over loopback. Between GPUs they would be far faster, and would spare the host eight copies, so that time does not count against the design. These did:

- A collective has no way to go on without one member. A bounded wait would mean building a new group after each fault.
- All ranks must make the same calls in the same order. Each loader now orders, withdraws and gives up its loads by its own clock.
- On GPUs it needs a second NCCL group beside the engine's, and a checksum that runs on the GPU. Neither could be tested without several GPUs, and SGLang's store sees only host memory.

A third design has the server's own node fetch once, as a relay. It was not built. It needs a node on every server, sends each byte through eight sockets, and
still has every rank ask for every piece.

## Why the shared memory can be simple

Each rank copies an object out of the shared memory and checks its own copy, against a checksum that came from the engine's lookup. So nothing in that memory has to be right.
A rank that was paused in mid-fetch may wake and write into a slot that now holds another object, and the only cost is a second fetch. Checking in place, and having the GPU read the
slot, would save the copy, but then the table's protocol would have to be right under pauses for the bytes to be. The copy with its check runs at the speed of a plain one:
11 GB/s on a core, and 44 GB/s on eight. Eight ranks at that rate follow a link of 44 Gbit/s, so **a faster link needs a host with more memory bandwidth than this one had.**

No rank has a fixed share. The first to want an object fetches it. With fixed shares, two ranks that put two loads in different orders would each wait for the other.

We guessed that the 150 ms beyond one reader's time came from objects arriving out of order, and that less memory would shorten it. With 256 MiB the ratio was 1.32, and with 128 MiB it was 1.39.
With one copying thread for each rank in place of four it was 1.20. The noise between runs is as large as those differences, so the cause is not known.

The memory is a `memfd` that the other ranks open through `/proc`. A name in `/dev/shm` would outlive a crash, and count against a container's small limit. A Unix socket would need a secret of its own.

## One lookup

The scheduler looked each object up to learn the hit's length, and each worker's restore looked it up again. A lookup now returns the leader's answers, and a restore can begin with them. The
workers need them anyway, for the checksums.

The leader counts a hot object's readers, and gives each its relay, when it answers a restore's lookup. So the scheduler's lookup must now say that it will read, or a hot prompt would never be fanned out.
It says so only of what the engine lacks and is likely to load, since the pool may then begin to send it. Where it guessed wrongly, or the answer is over a second old, the restore looks up as before.

SGLang asks on every rank, so there latent state still costs a lookup for each rank. Passing the answers through the shared memory would end that, but the checksums would then come by the very way that they are to check.

A lookup is also what keeps an object from being evicted. So a prefix that hits in vLLM's own cache is still looked up, but once in 10 s.

## One object for a rank

vLLM's chunks were cut into eight by KV head, so that servers of any size could share them. Most fleets serve a model at one size, and paid eight times the lookups, Puts and index for nothing. That is now a setting.
