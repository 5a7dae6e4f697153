# Ranks fill the slots, and the keeper only gives them out

A conversation that returned to its server pulled its whole history over the link again. The [shared buffers](shared-buffers.md) were nearly a cure, but their keeper
fetched through its own client, and died with an engine. To move it into [the node](near-copies-in-the-node.md), it had to stop fetching.
[The manual](../docs/near-copies.md) describes what we built. An option below that has no number was judged by reading.

## Who reads the pieces

| Option | Verdict |
|---|---|
| The keeper, as before | A node would need a client's whole restore, with each token's rights. Every fetch had a second lookup, and a job that had to pose as its rank's. Several bugs came from that. |
| The rank, into the caller's buffer, and then a copy to a slot | Ranks that ask together would each read, and the caller would wait for the copy. |
| The rank, into the slot | Shipped. The read is the restore's own, so admission, leases, parity and relays need no second version. |

We had rejected the last option before, since a paused rank can write a slot at any later time. That no longer matters: every delivery is verified against the restore's own lookup,
so no answer depends on the keeper. [The model](../spec/sharing.pml) lets anything write any slot. It holds in 2.6 million states, and fails without each of thirteen safeguards.

It has a price. When the pool turns a filler away, each rank that waited now tries in turn, where all used to stop together.

**A fill that does not add up blames nobody.** Sums are taken from memory that other processes can write, and a node frees pinned pages when it must. A sound replica would have been given up,
and the restore could have ended as corrupt. The read first starts over in private memory.

## Is a restore a reader?

A leader counts readers at their lookup, to plan relays. A near hit is none, but the keeper can only be asked after the lookup.

| Option | Verdict |
|---|---|
| Count all | Hits would build relays that nobody reads. |
| Count none, and have fillers look up again | Doubles the lookups of every miss, and adds a round trip. Kept for `share_with`, where ranks arrive together. |
| Ask the keeper by key first | Another round trip, and another wait for a paused keeper. |
| A table of hints in the region | Shipped. It is read with no message. A wrong hint costs a second lookup, or counts one reader too many. |

## Waiting

Windows let ranks share a prompt that is longer than the region, but make a short restore wait behind long ones, and throttle a link if the region is small. That is wrong for a default.
So only `share_with` has them. Any other restore wants everything at once, gets up to half of the region, and reads the rest directly. Its next turn keeps more.

A plain timeout on another rank's fill was rejected: under overload all eight ranks would give up together, and ask for eight times the bytes. The keeper notices a silent filler instead.

## A shrinking region lost its newest copies

Slots lie below a limit that the node moves. We first dropped whatever lay beyond a lower limit, and guessed that this was a random sample. But the room that was gained last holds the newest copies, and is taken back first.
The benchmark showed it, as the least share of a prompt that was near just after its publish:

| | Least share |
|---|--:|
| Drop what lies beyond the limit | 0.78 to 1.00, and under 0.98 in most runs |
| Move it down, in place of older slots, up to 64 MiB at a time | 0.86 in 12 rounds |
| Also, where no gap fits, clear the best stretch around the eight oldest slots, and not around the oldest alone | 1.00 in all of ten runs |

Slots are contiguous, since the unpacker wants that. Raw and packed objects differ in size, so gaps do not always fit.

## Measured

256 MiB in chunks of 4 MiB, on four cores of a busy Xeon virtual machine that also ran the node. Three runs each, in turn.

| | Raw | Packed |
|---|--:|--:|
| One core's `memcpy`, the roofline, GB/s | 10.2 to 10.9 | |
| A hit on one thread, GB/s | 7.1 to 8.2 | 5.6 to 6.2; a second time, 8.3 to 8.9 |
| A hit on four cores, GB/s | 17 to 22 | 14 to 17; a second time, 19 to 24 |
| Behind 25 Gbit/s, ms: 6028a78c; near copies off; a miss | 78 to 79; 78 to 79; 79 to 80 | none; 54 to 55; 55 to 56 |
| With no cap, the same | 23 to 31; 28 to 29; 35 to 40 | none; 29 to 32; 33 to 41 |

**The aims of 10 GB/s on a core and 40 for a client are not shown.** The first is this machine's plain copy, and the second needs six or more of its cores. Where cores and not the link are the limit, a raw miss is a third slower than a direct read.
[near-hits.md](near-hits.md) has a later profile.

On `agents`, with 32 idle EPYC cores and one run each, near copies took packing's p99 from 1,111 to 667 ms, its mean from 212 to 64 ms, and its CPU from 3.04 to 1.88 s for a GB. 69% of the bytes were near.

## What else went wrong

- A group's keeper that resigned stopped its loop with a connection just accepted, and that rank waited for a greeting for good. An existing test caught it.
- The model's search ran out of depth without one safeguard, which looked like a pass. It now asserts that a rank takes only a slot that is pinned for it.
- `./dev measure ranks` reported that no byte crossed the link. Its hosts are network namespaces that share `/run`, so the ranks had found another host's node.
