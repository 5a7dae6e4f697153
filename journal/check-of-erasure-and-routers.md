# A check of erasure in memory, and of routers

An outside check of [erasing copies](erasing-copies.md) and of [routers](../docs/routers.md), on real processes, with the `release` preset on two busy cores. It found two faults, and both are fixed.

## What did not hold

**Memory on loan kept parts of removed objects.** A node of 64 MiB had 200 objects of one namespace between 200 of another. The first was cleared, and a client then restored the second.
After 32 s the node's memory still had bytes of the first. Without those restores it had none.
Near copies had borrowed the freed room before it was wiped. A loan discarded only whole pages, and the wiper passes over whatever is not free, so up to a page stayed at each edge.
It needs replicas that share pages, as on a node of a few hundred MiB or less. No call could get those bytes. A loan now zeroes its edges.
The other way was to tell the wiper of each loan's return, but a loan can last for good. The first test passed without the fix, and failed only once its node was nearly full.

**`kvtarn.serve` answered for keys that no server has.** It took an unknown `algorithm` for `sha256`, and accepted impossible chunk sizes and a salt that was no string. A router saw a miss. These now get a 400.

## What held

| Promise | Check | Result |
|---|---|---|
| A wipe hits no live byte | Two full pools, one with SSDs and two copies, one with pieces, for 200 s each. Four clients, two with a narrow token; runs, prefetches, Removes and Clears; calm spells that leave memory free. 55 faults: warm restarts, kills, and pauses of nodes, clients and metadata servers. | 60,000 calls, 148,936 chunks compared. None was wrong or came back after its Remove. No checksum failure, damaged replica or bad near copy. |
| The other promises, meanwhile | The history checker on a full pool with relays, and after the fix on one with SSDs | 222,866 calls, 29 faults, no violation. Only 42 reads went to relays. |
| Near copies of live objects stay | Plain keys, pieces and runs, under the pool's token and two narrow ones. 125 s idle, three killed leaders, and 32 s each with a leader, etcd and another node paused. | Every byte was still near after each. |
| Gone within 30 s | A Remove, a Clear by a client and by the command, and a greatest age, with a warm restart and a killed leader meanwhile | Before the fix, removed bytes stayed in one node's memory. After it, near copies were clean at 15.4 s, and memory by 13.4 s. |
| A report adds up | 47,035 restores of the first row | Its times never exceeded the call's, and fell short by under 1 ms at the median. Its bytes always covered the result. |
| A router sees what its token may | About 70 requests and settings of `kvtarn.serve`, good and bad | As documented. A sender that does not wait, and has over 20 MiB, sees a broken pipe and not the 413. |

The new tests of erasure and routers passed ten times, side by side.

## Not checked

- `CallOptions::lend` was only read. Its one caller verifies a private copy, and reads again without loans if that fails.
- `kvtarn plan`'s verdict. Three replays side by side overloaded the two cores, and the benchmark called them invalid.
