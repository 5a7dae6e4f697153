# What an operator does to a pool

**The problem.** At 3cd7f4d the pool had come through five million calls under 2,000 faults. It still lost saved objects to
ordinary housekeeping, while `kvtarn status` was healthy and the restart gate said yes:

| What the operator did | Lost |
|---|---|
| Labelled an existing pool, drained a rack, or restarted one twice; and then one rack failed | 4-35% of all objects |
| Retired a dead node, and restarted another at the gate's first yes | 74 of 200 |
| Rolled a full pool, with each rack away for 23 s | 43-48% |

Every check until then broke machines at random. A check of that kind must excuse an object that has lost two nodes, so it cannot see a pool
that *invites* the second loss. All figures here are from one virtual machine with 32 cores.

## Counting exposed objects

Repair's search used to count them as a by-product, and ran only while it had a reason to expect some.

| Option | Outcome |
|---|---|
| Give the search more reasons to run | Rejected without building. It is the design that failed: every new way to expose an object would need its own trigger. |
| Search all the time | Rejected. The count is as old as one pass, seconds at 30 million objects, and the gate needs it at an instant. |
| Keep the count in the index, on every copy | Not possible beside 0.2.0. Labels would have to be in the log, and that release cannot read a new kind of entry. |
| **A mark for each record, in the leader, set wherever a record is committed** | Chosen. It costs a bit for each object and ten comparisons for each change. A new leader or a changed label means one walk, during which the count is unknown. |

Unknown is a third answer and not a cautious zero or one, so that an operator can tell "wait a moment" from "add a rack". On the wire an
unknown count is sent as at least one, which makes 0.2.0's gate safe against a new server too.

## Waiting for a restart

| Option | Outcome |
|---|---|
| A longer grace period for every node | Rejected. A node that has died would leave its objects unprotected for minutes. |
| Give the node up after 13.5 s as before, and only put off the repair | Rejected. The index forgets whose replica a short object lacks, so all repair would have to wait. It also forgets the evictions that the node missed, which would come back as junk. |
| **The node's last heartbeats ask for a longer grace period** | Chosen. Twelve nodes in six racks, each rack away for 23 s, kept 1,160 of 1,160 objects. |

The time asked for is `--keep-memory`, since after that there is no memory to come back with, and it needs no new setting.

A metadata server that starts meanwhile has missed those heartbeats, and the session's entry in the log could not carry them, again because
of 0.2.0. So the servers tell each other, as advice. At first each passed on only what it had heard from the node itself, so that they could not keep
renewing each other's wait. A roll of the metadata servers then erased it. Now they pass on hearsay too, and of lost nodes as well, but each believes only
the first report of a node.

A second absence starts repair, but does not at once end the wait. In a fleet of 1,800, some node is absent for two seconds many times in one
roll, and each time would have cost the repair of a whole rack. So repair runs only while the second absence lasts, and the wait ends when
the second node is given up.

## Freeing the surplus

The first idea was to trust a node's count of unchecked replicas. But that comes in a heartbeat, which can be older than the inventory that
brought the piece. So the leader asks for the very replica that is to stay to be read back. The same mechanism (`rechecks.h`) now serves a
reader's complaint and a drain.

A surplus piece is taken out of the index at once, even under a lease, and its space is freed when the lease ends. Waiting for a moment with
no lease would never free the surplus of a hot object.

## Repair under a flood of Puts

Three things ranked repair below Puts, and one took its waiting for a fault. On each link it went to the back of the line for each of its four
sources. For space it came after every Put. The leader shed it before it shed Puts. And after two seconds in any of those lines, its node
cancelled it as stalled.

Putting every repair first would let six of them take all six of a link's background turns, and in a small pool refuse every Put for as long
as a 2 TB node takes to repair. So three go first. With Puts at 1.5 times the links' rate
(`./dev test cluster -k test_repair_ends`), 40 repairs took as long as 1,759 Puts before, and as 72 after.

## What the operator's runs found in these very fixes

The simulator gained a second kind of run, with no excuses ([its README](../tests/sim/README.md#an-operators-runs)). Every script that had
shown a defect passed after the first version of the changes above. That version then failed 1 run in 20, for these reasons:

| Rate | What happened | The fix |
|---|---|---|
| 1 in 20 | A node was back with a new label before a leader had heard. The gate took the label from the node and the count from the leader. | Accounts of a node that differ in incarnation or label put it in doubt, and make the count unknown. |
| 1 in 3,000 | A repair was published, the gate said yes, and the only metadata server died before the repair's node heard the verdict. The rebuild freed the piece. | A node counts such copies, and the survey counts them as not yet repaired. |
| 1 in 3,000 | A drain was cancelled and left a copy in a shared rack. The original went later, although there was by then a better rack. | A drained replica waits for a successor in a rack of its own, if there is a node for one. |
| 1 in 5,000 | A rack lost power after a yes. Before it was missed, a drain freed a replica in favour of one there. | A drain that leaves an object exposed first has the successor read back. |
| 1 in 10,000 | After a rebuild, a node returned with the only copy of an object. The gate let it restart before its inventory was taken. | No node may restart while any inventory is being taken. |
| 1 in 40,000 | As the fourth, but the leader had already dropped another piece of the dead rack, so the drain no longer seemed to make things worse. | The successor is read back whenever what stays would not outlive a rack. |
| Rarer still | A node that had been given up resumed, and would have completed a fragment. One server had heard it, so it was not absent; the leader had not, so it was not attaching. | While there are fragments, a node that some server does not hear is in doubt. |
| 1 in 200,000 | A full node proposed a replica, and the leader freed it as surplus, counting on two that were on a dead rack. | An eviction takes a replica for surplus only if what stands in for it can be reached. |
| 1 in 200,000 | In a pool of four nodes, a duplicate was dropped to make way for a drain, just after the rack that it stood in for had lost power. | A duplicate that an object needs to outlive a rack makes way for nothing. |

The wrong guess common to them: that the gate and a leader's decisions can rely on a node that counts as present. It may have died up to 1.5 s
ago, and the gate's own yes is the likeliest reason.

## What a reader of the fixes found

Somebody who had not written them read these changes for holes, and wrote a scenario for each (`tests/sim/scenarios/restart_test.cc`). The random runs had met none.

| What happened | The fix |
|---|---|
| The gate counted on replicas on an SSD that was hanging. | Such a node is in doubt. |
| A roll of the metadata servers made them forget a restarting node, and a lost one that could complete a fragment. | They pass on what they were told. |
| A fragment whose nodes had been retired kept the gate shut while any node was restarting. | Only nodes that were given up count, and only for the fragment's hour. |
| Eviction dropped a piece as surplus, in favour of one that was unverified or that was about to be away again. | A surplus is demoted like any replica. It goes unverified only if it can stay in neither tier. |
| A duplicate made way for a drain before its twin was read back. | It waits for that. |
| Readers' complaints could take all the places for rechecks. | They have their own. |

## What is left

- A yes is [reserved](bugs/gate-two-askers.md) for ten seconds only. An operator who acts on it later may meet another.
- If every metadata server restarts at once while a node is away, none remembers that it is awaited, or that it existed.
- A fragment's hour is counted for its whole shard, from the latest loss, because a record has no room for a time of its own.
- An object whose duplicates are each needed to outlive some rack keeps them, and keeps repair's search running.
