# Trials: whether a node can move payload

**The problem.** With one switch port at an MTU of 1,500 in a network of jumbo frames, a node answered heartbeats, probes and the restart gate, but
no piece could be read there. The gate let another node stop, and saved prompts missed. A sandbox that forbids `splice` does the same. All the
gate's evidence came in small packets, by another path than payload.

The costs are calculated, for 1,800 nodes and a sample of 64 KiB each way. Only the last option was built.

| Option | Cost | Why it lost |
|---|---|---|
| Go by clients' failed transfers | None | An idle pool has no evidence. |
| Pad heartbeats | Small | It finds the MTU, but no fault in the data path. |
| The gate reads from and writes to each node | 236 MB through the asker's link for each question. With a question for each node's stop hook, that is 425 GB a roll. | It grows with the square of the pool, and `status` would pay it too. |
| The gate tells each node whom to try | As below | A monitor's token could make nodes dial any address. |
| **A node asks a metadata server for an examiner** | 13 kB/s a node at rest. At most 524 kB/s while the gate is asked, by however many. | |

Any scheme whose evidence is new for every node costs the pool's size times the roll's length. What can be bounded is each link's rate. The gate still
sends each node a small question, as it did before.

**The examiner writes back what it read, so the node learns the outcome itself.** That needs no report, and no state in a metadata server. It also settles
whom to blame: a node is sound if any examiner succeeds. Examiners are as far away as possible, even if those are stuck too, since nodes behind one bad uplink
would vouch for each other. The price is that in a pool of two nodes, or two racks, both sides are named.

**The sample is 64 KiB,** which no IP packet holds. Real reads are lent through `splice` only from 512 KiB, and take turns on the link from 128 KiB. A sample
that large would cost eight times as much, and wait behind restores, so a busy pool would look stuck. So the sample is lent in spite of its size, and takes no turn.
A fault in the link's queue alone would go unnoticed.

**A forbidden `vmsplice` turned out to be harmless,** since the node then copies. Its trials pass, and a test holds it to that. A `splice` that never returns soon
takes every worker thread, and `status` then names the node as not answering.

**Not done.** A stuck node's replicas are not repaired, and placement does not go by its trials. A path that fails only between some clients and a node is not tried.

The tests are `tests/bugs/jumbo_frames_lost.py` and the simulator's `Trial` scenarios. On 7bf192d the gate said yes in all five of the script's faults.
