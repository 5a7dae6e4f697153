# State that ranks share crosses the link once

*This shipped in 0.4.0. In 0.6.0, [near copies](near-copies-in-the-client.md) replaced the keeper that fetches.*

With latent attention every rank of a server holds the same state, and each restored it by itself. Eight processes behind 10 Gbit/s waited 438 ms for 64 MiB, where one waited 57.
[The manual](../docs/near-copies.md#ranks-that-restore-the-same-keys) describes what we built, and has today's figures. An option below that has no number was judged by reading.

## Who fetches

| Option | Verdict |
|---|---|
| The node on the same server | Not every server has one, and its restart would stop that server's restores. |
| Each rank fetches a share into common memory | Ranks cancel and reorder their calls independently, so one would wait for a share that another had dropped. A paused rank could write a slot at any later time. Shares would also cut runs of keys apart. |
| One rank fetches for all | Chosen. One process writes the memory and decides about every slot, so no lock is shared, and a call's keys stay together. No rank needs a number. The keeper receives no more than each rank did before. |
| The engine broadcasts between its GPUs | Each engine would need its own code, inside a step. |

## A copy for each rank

Ranks could use the slots in place. But SGLang needs the bytes in its own host pool, and a slot would stay pinned until a GPU had read it. With a copy, `Restore` keeps its contract and the adapters
only give a name. The copy costs each of eight ranks about 0.2 s of CPU for a GB, where receiving the bytes itself cost 0.8.

## A Remove must not be undone

Ranks do not ask at one instant, so a slot must serve one that comes late. Its call may have begun after a Remove.

| Rule | Verdict |
|---|---|
| A slot serves only calls that began before its fetch | Right, but a rank that is a millisecond late fetches everything again. |
| A slot lives for a short time | Wrong for that time. |
| The late rank checks that the key exists | Wrong after a Remove and a new Put. |
| Each rank looks up which object the key has, and slots are named by that | Chosen. It also checks each rank's own token at each call. It costs a round trip, and the keeper's fetch adds one lookup to the ranks'. |

[The model](../spec/sharing.pml) came first, and fails without each of its eight safeguards.

## What we got wrong

**The first benchmark shaped the loopback device.** Eight ranks took 69 to 70 ms in three runs, or 1.20 to 1.22 times one's wait. With chunks of 256 KiB it was 1.27 to 1.67. The copies can only
hide behind the transfer if chunks become ready in order, and in some traces most of them became ready at the very end. Loopback has a window of its own, so the benchmark now puts the ranks on another host.
With that, and with runs of keys, it is 1.12 to 1.18, so the target of 1.1 is still missed for 64 MiB. It is met for 192 MiB, since the excess stays at 7 to 12 ms. We take that to be eight copies of
the last few chunks, which land together. Copying chunks out of order, or using the slots in place, would be the next things to try.

**Huge pages were taken while calls ran.** On three busy cores a new keeper's first restores took 680 to 910 ms, and later ones 290. The pages are now taken between calls, and the first restore took 323 ms in one run.

**An engine's test showed that no byte had crossed the link.** An earlier request had loaded the same prompt, and the buffers still had it. Counted over both requests, with real vLLM and 27 MiB of latent attention:

| Ranks | No node beside them | With one |
|---|--:|--:|
| 4 | 1.00 | 0.85 to 0.89 |
| 8 | 1.00 | 0.81 to 0.87 |

**A cancelled restore of no keys said that it had timed out.** The simulated host in `tests/unit/client/sharing_test.cc` found that in its first run.
