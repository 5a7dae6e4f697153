# What a drain moves first, and how a fleet shrinks and grows

## The problem, and how we knew

On 36 servers, a drain that was nine tenths done left half of the restores failing. It went by replica id, which is random, and one missing chunk cuts a prompt short.
A draining node also repeated 256 requests every 100 ms: 663,000 items moved 6,868 pieces. The stop hooks never drained. And when a full pool grew by half, the old nodes went on evicting.

## Who chooses the order

| Option | Found |
|---|---|
| The node, by the reads that it has seen | It never sees a parity read, nor a restore that a near copy served. Built as the mutant `drain_goes_by_own_reads`: in the simulator, with objects that are only looked up, 61 of 100 in use stayed readable. |
| The leaders, from a walk of the index | Not built. It needs no message, but a node's pieces lie in 64 queues on three servers. A shard whose copy has ended takes the place again, so one shard's cold pieces would go before another's hot ones. |
| **The node, by what the leaders tell it** (shipped) | One question for each piece, and then one request. The node has the only queue. |

The rank is (10 s + time since the last lookup + 10 ms for each step of depth) / (1 + lookups). The count alone never decays, and so would put finished conversations first.
The time alone would put a chunk that was just written, and never read, before a system prompt. No other weights were tried.

Reading the leader's code showed a second trap. Its limit of two copies from a node is polled every 25 ms, and a new request is tried at once. So each newcomer would take the place for which a hotter piece was waiting.
The node's window therefore replaces that limit, unless the shard has repairs waiting. It is 12 to 64 pieces, or what moved in the last eighth of a second. No test covers the exception for repairs.

## Measured

Twelve servers in six racks, each a network namespace behind 20 Mbit/s, on four cores of a busy machine. They hold 120 prompts of eight chunks of 256 KiB, and a quarter of the prompts have been restored once.
The drained nodes are killed after 30% of the time that their links need for their bytes. There is no other load. Release builds, alternately, seeds 1 to 3.
These runs had a least window of 6.

| | 6028a78c | Now |
|---|--:|--:|
| Three nodes drain: prompts in use that stay whole | 43, 57, 53% | 100, 100, 100% |
| Their usable prefix | 53, 66, 62% | 100, 100, 100% |
| Pieces moved in that time, of about 1,200 | 293, 323, 304 | 313, 271, 268 |
| One node drains: prompts whole (one run) | | 100% |
| A whole drain of three: items from them for each piece (one run, `check` build) | 36 | 2.0 |
| Its time, where the links need 10.4 s | 12.2 s | 11.3 s |
| One node at 1 Gbit/s, where the link needs 0.21 s | 0.74, 0.97, 0.74 s | 0.35, 0.65, 0.34 s |

Two of the three new runs moved a sixth fewer pieces than the old. With a least window of 12, those two seeds moved 303 and 266, and kept every prompt in use. So the window does not explain it.

Under load the gain is smaller. A full pool of 18 servers behind shared uplinks ran the main job at 0.4 of their capacity. Five servers drained for 12 s, which moved about a fifth of their pieces, and were killed. One run each:

| | Pieces moved | Items | Restores failed, while draining | In the 8 s after | Hits then, of an ideal 84% | Puts failed then |
|---|--:|--:|--:|--:|--:|--:|
| 6028a78c | 939 | 90,091 | 3.4% | 46% | 41% | 0 |
| A least window of 6 | 754 | 6,002 | 1.7% | 25% | 67% | 17% |
| **Of 12** (shipped) | 1,116 | 6,569 | 0 | 23% | 68% | 0 |

Six was meant to match the old two copies for each of three servers. Behind deep queues it is too few, since a place is now held for several round trips more. We do not know why Puts failed in that run.

**Not measured:** a large fleet. A node asks 8,192 questions a second at most. So 540 nodes that begin together can ask more than three metadata servers answer,
and a node with 800,000 pieces needs 100 s to rank them all. It asks about its memory first. The stand-in nodes of `bench meta` ask no such questions. A rank is also not revised during a drain.

## From six nodes to four

Five pieces need five nodes. Cutting the object anew would change its checksum and its id. Two pieces on one node, or dropping one, would break R13 on the strength of a count of nodes that may be a moment old.
So the node keeps such a piece, and the command ends and says whether the objects can be read without it. The operator who then stops the node gives up their parity. That stays a known issue.

## Departures

A hook cannot know that its machine will stay away, and a file that marks its drain would go with the machine. So the order names the node's incarnation, and lapses when another is heard.
A cordon is no sign of a departure: a roll on a cordoned machine must copy nothing. The hook still asks the gate afterwards, so a drain that fails weakens nothing. The unit's test for a power-off has not run under a real systemd.

## New nodes

Puts went to the nodes with room only if those held over half of the capacity. Now a fifth is enough. Twelve full nodes were joined by six, and then took Puts for two thirds of the new capacity (one run each):

| | Objects evicted | The new nodes' fill |
|---|--:|--:|
| 6028a78c | 147 | 25% |
| Now | 0 | 66% |

The first version had no least number of nodes. With single copies, the fifth node of a pool then took 70% of the Puts, and `test_a_new_node_takes_its_share_without_being_flooded` failed. So it takes two.
Below a fifth, old nodes still evict while new ones fill. Only moving old pieces could end that without a flood, and that was not built.
