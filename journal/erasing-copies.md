# Erasing near copies, relays' copies and free memory

Shipped. The bound of [erasure](erasure.md) covered only files. 20 s after a Clear, a node still had all 960 MiB of the tenant's near copies, in memory that every client of that token maps.
The room that a near copy, a relay's copy or a replica had left kept its bytes too.

## Which near copies to drop

A near copy is never published, so no leader knows of it. The first idea needed no message: drop whatever no restore or publish has vouched for within the bound.
This is what that would cost in 370 real runs of coding agents, as the share of reused tokens whose last request began longer ago:

| Dropped after | 10 s | 20 s | 30 s | 1 min | 5 min | 10 min | 1 h |
|---|--:|--:|--:|--:|--:|--:|--:|
| Near hits lost | 92% | 67% | 49% | 25% | 5.5% | 3.3% | 0.2% |

| Option | For | Against |
|---|---|---|
| That timer | No message | Half of the hits, or a bound of ten minutes |
| Leaders tell every node of each Remove | Nothing while nothing is removed | Each Remove costs a message to every node, and a failover or a lost message needs the timer after all |
| Drop a namespace's copies on a Clear, and age them by their ids | No message | It misses Removes |
| **The node probes its copies' keys, and the timer runs from the last answer** | One rule for all three causes. It uses a message that exists, and a lost one errs toward erasing. | A steady load on the leaders. A node that is cut off loses its copies. |

An answer vouches as of its question, and only for the very object. Restores do not vouch: few come within 15 s, and any client could claim one.
The rule also frees the copies of evicted objects, which no restore could have used. Those do not count as dropped for lack of room, so they earn no memory.

The ranks' own keeper has no leader to ask. Its slots are for restores under way, so it has the timer alone.

| 30,720 idle near copies, in runs, over 45 s | Metadata server, % of a core | Node | Near bytes 20 s after a Clear |
|---|--:|--:|--:|
| Before | 0.64 | 0.14 | 960 MiB |
| After | 0.77 | 0.49 | 0 |

That is one run each of the `check` preset, side by side on a busy machine. It comes to about 0.6 µs a key at the leader, so 1,000 such nodes would take over one core in all. Plain keys cost more, and were not timed, nor was a large pool.
[A later change](watching-near-copies.md) lets one answer vouch for many copies.

## The room that is left

The keeper zeroes it at once, 2 MiB between two messages. Punching holes would split its huge pages. The pages beyond its limit are freed anyway.

A relay's copy was already dropped after 3 s without a reader. But its bytes stayed in free memory, as a freed replica's did, and wiping only the relay's would have promised nothing.
So a node zeroes all memory that is still free 5 to 10 s after it was freed. The drives' wiper takes space from the allocator while it works, which in memory would look like a lack of headroom. This one zeroes 1 MiB within a turn.
Clearing 960 MiB of replicas and as much of near copies took the node 0.41 s of CPU, against 0.06 s before. Its cost to a busy node has not been timed.

Slots and replicas are rounded up, and the rest kept what had been there before. That is zeroed as they are given out.

## A full btrfs

Only segments were overwritten in place, so the catalogue's reserve was no use: each write to its log wanted new space. No row could be deleted, and so no space wiped.
The catalogue and its log now get the same flag. btrfs takes it only from an empty file, so an older drive's catalogue stays as it is, and its log should get the flag after a clean stop. Only a new drive was tried.
