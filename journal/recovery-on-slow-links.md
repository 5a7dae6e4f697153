# Recovery on slow links

## The problem, and how we knew

On 1,808 nodes behind 5 Mbit/s, sound nodes were given up, and one rack's loss then lost four objects. It is not proved why. But small pools
showed several ways, which have three roots:

- **Timeouts decided things.** A late message [passed for a confirmation](bugs/drain-outruns-verdict.md), [freed a finished copy](bugs/round-trip-stops-repair.md), or [began an inventory anew](bugs/rebuild-swamps-link.md).
- **Control traffic was repeated at a fixed pace,** over TCP, which had lost nothing. The repeats [held up the heartbeats](bugs/inventory-floods-heartbeats.md), so lateness made more lateness.
- **One timer both starts repair and forgets where the bytes are.** The first is cheap to get wrong, and the second is not.

Longer timeouts only move these failures to a slower link or a larger pool.

## The rules

1. Repair always advances.
2. A timeout may release a resource. It never stands for an answer, and never undoes finished work.
3. Control traffic is paced by what is acknowledged, and goes on from where it was.
4. Slow is not dead. An object whose pieces are intact on running nodes is not destroyed.

[R13 and R15](../docs/rules.md) state the part that holds today.

## What is built, and the options that lost

The losers were judged by reading the code. None was built or measured.

**The search for lost replicas** waits only for inventories that adopt something, and for at most 3 s in 12.

- *Never waiting* repairs every object whose holders return a moment apart, and in a full pool that evicts others.
- *A wait for each object* needs a time in each record, whose row is full.

**A copy is unconfirmed, in the log, until its node answers.** Whoever next cares about the record asks again: a proposal to evict, a drain or the search.
`stand_ins.h` is the one test of what may stand in for a replica. `Removals::Drop` refuses a drain or a partial eviction that fails it. In a release it logs that and goes on,
since an abort would meet the same record at the next leader.

- *Waiting without a timeout* is forgotten by a failover.
- *Reading back every successor* needs no log, but reads each drained byte again, four objects at a time in each shard.
- *Listing sealed replicas in inventories* does not outlive a rebuild, which cannot tell them from Puts that were refused.

**A silent ticket becomes overdue.** It gives up its sources and its place among the repairs, and its object may be tried elsewhere. Its copy is taken for 13.5 s more.

- *Renewing at once, when the order arrives,* only moves the limit from 0.75 s to 1 s.
- *Holding everything until the node answers* lets a node that is heard, but deaf, block its sources.
- *Taking any sealed copy, with no ticket,* could contradict a FREE that is on its way (R2).

**The node paces its pages** (`page_pacer.h`). It has a window for each server, from 32 KiB to 4 MiB, which aims at 250 ms on the link. A request bears the stamp of the latest
heartbeat that its leader has. Heartbeats follow pages on one connection, so a page is known to be lost, or to have arrived, without any timer. An absence suspends an inventory.

- *Backing off the repeats* leaves the first burst, which is 3.4 MB for 64 shards, or 1.8 s at 15 Mbit/s.
- *A fixed window* that suits 5 Mbit/s allows a fast link one page for each round.
- *A window at the server* must be shared by its lanes, and lets a few slow nodes take it from the fast ones.
- A wrong first try answered requests at the end of the node's turn. Two tests of unproven memory expect a request to act when it is received, and nothing but a message opens the window, so it is served then.

**Being heard is not being in service.** A node has one grace period, from when it was last attached, in which to attach again. After that, repair does not count on its hidden replicas. They stay listed. A full pool evicts for their repair only if the node has died in a start.

- *Giving up every node that is late to attach* would unlist a large drive that is slow to open, and in a full pool evict for its repair.
- *Giving up one that has died in a start* was built. In 4 of 1,500 seeds, a saved object then became a miss, though no node had been silent for long.
- *Counting only an attached node's heartbeats* would call a node absent while it lists, which suspends that very inventory.
- *Shunning a node as soon as it says that it is stuck* would refuse Puts after every pause of a lone metadata server, since no trial is arranged meanwhile.

**FREEs have a window** for each leader and node (`free_windows.h`), of 1,024 over all shards. With 2,048, a Clear overflowed a queue of 100 ms at 5 Mbit/s, and reads failed in one run of two. (Trials were not yet paced then.)

- *One window for a lane or a server* needs cleaning whenever a leader goes.
- *A window for evictions too* would put a heartbeat's delay between a Put and its space.

**A late batch is probed for, not repeated.** The probe follows it on one connection, so the answer says whether it was lost. A snapshot pauses when its learner's echoes have been late for 300 ms. At 20 Mbit/s, 18 MB of copies took 8 s and 18 MB.

**Payload keeps a switch's queue short** ([the rules](../docs/transfers.md#long-queues)). These were added in turn. Each figure is of one run, on busy cores.

| | 160 readers, 1 Mbit/s | Repair of 14 pieces, 5 Mbit/s, first minute |
|---|---|---|
| As it was | Node given up | 1 to 4 made, 29 to 52 failed, 9 to 16 false absences |
| Connections slow down; four peers may lapse without a ping | Given up. Reminders and dials filled the queue of 8 s. | 2 made, 1 failed, no absence |
| None lapses without a ping; fewer reminders | The queue stayed between 0.4 and 1.9 s | |
| Trials keep their distance | Not given up | 15 made, none failed, no absence |

With all that, the node was still given up in one run of two. A reader that hears nothing for 1.5 s dials again, with a SYN every 250 ms, and the answers kept the link full.
So a dial that follows an unanswered one makes a single attempt. With the link stopped for 3 s on purpose, every reader then hung up, and the queue emptied within about 8 s.

Our wrong guess was that the repair's own bytes were all of the load. A trial that took over 350 ms was followed by another, of 128 KiB, and trials go before repairs.

- *A limit on all unacknowledged bytes* needs a slow start after every idle moment, which a fast link would pay for.
- *Granting to a peer that has not answered its ping* let 120 stalled readers slow another token by up to four times, in the model.
- *Braking when heartbeats are late* acts after the sockets have taken megabytes.
- *A priority for heartbeats* needs switches that honour it.
- *Keeping a silent node's session as suspect* saves an inventory. But a new Put could still replace the object.

## The cost

A repair logs one more entry, and each replica in an entry takes one more byte. The index is no larger. An inventory takes seven round trips to reach full speed. Some needless repairs are made after a long absence.
The effect on the speed of a large rebuild or repair has not been measured.

## What is left

The limits of the pacing, and the node that is given up while it runs, [have since been settled](slow-link-leftovers.md). None of the rest has been tried.

**Limits of the pacing.** Each node may have one page, of up to 70 KB, on its way. So some 200 nodes that list at once into 100 Mbit/s are still called absent, though they no longer lose their progress.
Pages should shrink with the window. Shards take turns, so a rebuild still ends early if one page of each takes over 13.5 s: below 2 Mbit/s with 64 shards. It should count a node's new page for any shard as progress.

**Other repeats.** A node repeats SEALED and a drain's proposals every 100 ms, and asks for verdicts every 500 ms. Each is bounded in number, but none by the link.

**Snapshots below about 10 Mbit/s.** A part is still 70 KB, and four may be on their way. If they take over 300 ms, their receiver is called silent. Parts should shrink with the link.

**Dials** still have a fixed pace, of about one packet a second for each caller. Several times more callers would fill 1 Mbit/s again.

**Small reads.** A read that fits a new connection's first burst leaves the machine at once, so no range is late and no ping is asked for.

**A node that is given up while it runs,** as behind a cut of over 13.5 s, still has its replicas unlisted until its next inventory. If an object cannot be read without it, a new Put of the key takes its place.
No leader can tell that node from a dead one, and the key of a lost object must be free.

**A demotion** unlists its source before the node has confirmed the copy on SSD. The node keeps the source until it has heard both verdicts. But if they are lost, and it then begins a new session without restarting or being given up,
its inventory offers only the condemned source. This was read from the code, and has not been shown. The mark of an unconfirmed copy would close it, for one more message and entry in each demotion.

**Finite links in the simulator.** Its messages have no size, so they never queue. Give each host one queue of bytes each way, drained at a rate that the seed draws, which messages and payload share,
in order on each connection. Then check, while the faults go on, that an object with enough intact pieces on running nodes is not destroyed, and that the number of short objects falls while there is room.
The deliberate bugs under "Recovery" in `tests/mutants/catchers` should then be caught by seeds. Today only unit tests catch them.
