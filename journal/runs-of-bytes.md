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

## What each change gained

MEASURED

## What it costs

- A run is kept and relayed whole. A prompt that parts after a run's first key keeps up to 15 other chunks alive, and never more than the cap.
- A removed key's bytes stay on the nodes until its run goes. The layout lets one stride be erased in all five replicas, but nothing does that yet.
- One stride that is damaged condemns its whole replica. With a single copy, all the run's keys go.
- A narrow token's relays may use a 32nd of a node's memory. A node with less than 32 times a run's replica cannot relay it for one.
