# How a run's bytes are laid out, summed and moved

**Problem.** With chunks of 224 KiB, one client on 32 cores restored at 58 Gbit/s and published at 22, against 228 and 94 for chunks of 16 MiB (bc46533).
Mooncake published at 32. Each chunk had its own ticket, flows and record, and was too small for pieces, so it was stored twice.

## Decisions

- **Cut each member by itself, and lay the pieces end to end.** Cutting the whole run into four would put members 0 to 3 on one node. A prefix would then come from one link, and
  one member could be rebuilt only from three others, for which the reader has no buffers. That was rejected on paper. The price of the layout chosen is scattered memory: 56 KiB at a time.
- **Blocks begin again at each stride.** One pass then gives each member's sum and the replica's, and a plain object's sums are what they were.
- **One read for each object, which chunks join as their lookups hit.** The other way was a read for each key, with their ranges merged afterwards. It was not built: each key
  would keep its own copy of five locations, and sixteen reads would each find out that a node is bad.
- **A run's own checksum has no binding.** The first plan had nodes report one stride's sum, so that the leader could check a member's checksum. That needed a second kind of
  read from the SSD, to catch a writer that can as well send wrong bytes with a right sum.
- **A reader of part of a run does without each replica in turn.** A node's sum is of its whole replica, so it proves nothing to such a reader. Without this rule, the reader
  used up its five tries on the same four pieces (`Runs.AReaderOfOneKeyFindsTheBadPieceByItself`).
- **A refused run is halved.** In a pool that refuses everything, that costs twice as many claims as there are keys, and a round trip for each halving.

## Results

`./dev measure fast,small --stores=kvtarn,mooncake --seconds=1s` makes these runs. They are of 665e0556 on 32 cores, in Gbit/s, with no wrong or failed chunk.

| | Restore | Publish | Bytes a byte |
|---|---|---|--:|
| 64 chunks of 16 MiB | 237, 217, 230 | 103, 95, 99 | 1.25 |
| 2,000 of 224 KiB | 109, 108, 104 | 46, 43, 43 | 1.25 |
| The same in Mooncake | 35, 33, 35 | 33, 32, 33 | 1 |
| The same, published one to four at a time | 66, 73, 69 | | 1.64 |

**The aim was 0.7 of the large chunks' rate, and this is 0.47 and 0.44.** A small restore takes only 5% more CPU for each byte than a large one, and on five cores
the shares were 0.75 to 0.83 and 0.52 to 0.72, in three runs. So what is left is probably serial. It has not been profiled on 32 cores. There are two suspects:

- A restore of 2,000 keys of 125 bytes took 13 ms on five busy cores, mostly on the client's one thread of logic, with the pending requests' two B-trees on top.
- The small prompt has 0.46 GB and the large one 1.07, so a call's start and end weigh more.

An agent's publishes each wait for their round trips. On five cores they came to 2.1, 1.1 and 1.0 Gbit/s, and Mooncake's to 2.4, 1.1 and 1.3. One or two chunks are too small for pieces.
With `--least-piece=64KiB` a short run stored 1.27 bytes a byte, on small nodes; what that costs the metadata servers was not measured.

## What each change gained

These are on five shared cores, where runs of one build differed by a third.

| Change | Before | After |
|---|---|---|
| Runs: restore; publish | 40; 17 | 57; 24 |
| Parity a block at a time, and copying pieces that are each too short to lend: publish | 29.3, 21.5 | 31.5, 23.9 |
| Runs switched off, against bc46533: restore | 38.9, 37.8, 37.9 | 39.9, 43.0, 41.1 |
| The same: publish | 11.9, 13.7, 12.6 | 11.9, 12.5, 13.3 |

The second row's two changes were not measured apart. They came from seeing that plain objects of a run's size were published as fast as large ones, so the cost lay in the
scattered memory. Nor was looking up 256 keys in a turn measured by itself; it is part of the third row.

## The cap on a run's bytes

Byte hit rates of `./dev measure narrow --scale=0.0625`, on five cores. That is a quarter of its usual scale, so each cap was a quarter of the one named. All nine runs hit too seldom to be valid.

| Cap | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|
| No runs | 38.0% | 43.1% | 44.1% |
| 8 MiB | 37.8% | 43.5% | 43.3% |
| 32 MiB | 38.2% | 43.5% | 44.0% |

Hits allow 32 MiB, which would spare the metadata servers much with keys of 2 to 3 MB. The cap is 8 MiB only because crowds and large chunks' rates have not been measured with more.

## What it costs

- A run is kept and relayed whole. A prompt that parts after a run's first key keeps up to 15 other chunks alive, and never more than the cap.
- A removed key's bytes stay on the nodes until its run goes. The layout lets one stride be erased in all five replicas, but nothing does that yet.
- One stride that is damaged condemns its whole replica. With a single copy, all the run's keys go.
- A narrow token's relays may use a 32nd of a node's memory. A node with less than 32 times a run's replica cannot relay it for one.
