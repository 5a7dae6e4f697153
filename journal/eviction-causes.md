# What may cause an eviction

**The problem.** One full file system and one node's death evicted 78% of an idle pool. So did a drain or a pause. Two nodes of six with no SSD
evicted at 42% full, and lagging drives dropped saved pieces whenever a Put waited. Five earlier bugs were of the same kind
([1](bugs/dead-drive-empties-pool.md), [2](bugs/full-drive-empties-pool.md), [3](bugs/repair-evicts-beside-room.md),
[4](bugs/repair-outruns-budget.md), [5](bugs/slow-flush-drain-evicts.md)), and each had got an exception of its own.

**The root.** A node evicted whenever it was short of space, and its leader always agreed. All that protected a pool with room was the leader's
estimate beforehand, and each error in that cost objects:

- The space of a drive whose file system was full counted as room. The drive is tried again each second, and for that moment its node also seemed well.
- The pool had room for a repair only if *every holder* had. So one cramped holder licensed evictions on another.
- A node whose drives lagged reported the age of its memory, so a pool of lagging drives seemed full.
- Puts passed over a full node only once its heartbeat had said so.

## The design

The leader knows whether the pool has room, and the node whether it has any itself. So each ticket, for a Put or a repair, says whether the replica
is meant to fit (`into_room`). If so, it is no cause to evict: the node declines the repair, or lets the Put wait until its writer goes elsewhere.
A wrong estimate now costs time. `EvictionRule::WishFor` decides every proposal, and both sides reckon room with `wire/room.h`.

That made the leaders' count of repairs between heartbeats needless, and it is gone. The count of Puts between heartbeats, which only quotas used, now steers every Put.
Whether a pool is full goes by capacity, and not by the number of nodes.

## Options that lost

These were argued, and not built.

| Option | Why |
|---|---|
| Correct the estimates alone | A file system can fill after the order. |
| The leader declines every eviction while the pool has room | A Put that cannot do without a small node, as with three copies on three nodes, would be refused for ever. The victim's leader does not know of that Put. The node would also propose all that it has, over and over. |
| The node refuses a Put at once if it has no room | While a pool first fills, every node would refuse until its next heartbeat. |
| Move a piece off a cramped node to admit a Put | The Put can go where the piece would have gone, for nothing. |

## What the simulator found

Its first 250 runs with ailing drives failed 13 times. Mending two causes ended that:

- A node's first heartbeat comes before its drives are open, so for a moment every node seemed small and full. It now sends another at once. A later seed had the two arrive out of order, so the earlier one's figures are then ignored.
- A writer rules out a node that has kept it waiting. With the large nodes lagging, its Put went to a small one and evicted there. The leader now refuses such a claim, and the writer tries the large nodes again.
  That holds only if those have room for all of the small node. Among equal nodes, a writer that cannot reach an empty one must still be able to put.

One ordinary seed in 2,000 showed a repair that waited for ever. The node had room, but its demotion chose the drive that was full, since the other would have been left with no headroom.

## What the fault suite found

The first run of its pool `ailing` evicted nothing, but was not healthy 45 s after the faults. A node whose file system had been full was passed over, so
it wrote nothing, and never learnt that it had room again. Such a node now tries to demote one replica each second.

`full_drives_strip_copies` failed in one of its first two runs. A piece that a full file system could not take still went alone if, by the last heartbeats, enough
other nodes had space. That exception is gone: such a node drops nothing unless Puts cannot do without it, and then there is nowhere to repair.

## Numbers

Objects lost, in one run of 7bf192d and in one or more of this design:

| Script | 7bf192d | Now |
|---|--:|--:|
| `repairs_into_full_drive`, of 220 | 164 | 0 |
| With `drain` | 164 | 0 |
| With `pause` | 144 | 0 |
| With `racks` | 143 | 0 |
| With `rack` | 20 | 0 |
| With `failed` | 10 | 0 |
| With `missing` | 65 | 0 |
| `slow_flush_drain_evicts puts`, of 330 | 33 | 0 |

Four parts of the design have a mutant that leaves that part out, and the simulator caught each within 170 seeds.

`kvtarn bench replay --scale 0.0625` ran in turns on four cores of a shared machine, with the pool 96% full. Each cell has 7bf192d, and then this design.

| Seed | p50, ms | p99, ms | A miss's p99, ms | Hits | Puts refused |
|--:|---|---|---|---|---|
| 21 | 78, 77 | 1,003, 1,121 | 68, 128 | 49.0%, 49.1% | 0.3%, 1.1% |
| 22 | 109, 106 | 1,343, 1,408 | 72, 120 | 56.0%, 55.5% | 0.5%, 0.3% |
| 23 | 109, 108 | 1,534, 1,431 | 73, 98 | 55.9%, 55.7% | 0.7%, 1.0% |

That cannot settle 5%. The cores were over 78% busy, and the new side was the `check` build, with other changes besides. Why its misses took longer is not known.

## What it costs

- Beside a cramped node, objects get fewer pieces, and so take more space: 1.33 bytes a byte with one such node in six.
- A repair or a drain whose only place is cramped waits, and the object stays short, or the drain unfinished.
- While a node's drives lag and Puts cannot do without it, they are refused, for up to the 30 s after which a silent drive is given up.
- A node that takes repairs is not *behind*, so Puts that saturate its drive wait or are refused meanwhile.
