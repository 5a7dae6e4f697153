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

## The cost

A repair logs one more entry, and each replica in an entry takes one more byte. The index is no larger. An inventory takes seven round trips to reach full speed. Some needless repairs are made after a long absence.
The effect on the speed of a large rebuild or repair has not been measured.

## What is left

None of this has been tried.

**Limits of the pacing.** Each node may have one page, of up to 70 KB, on its way. So some 200 nodes that list at once into 100 Mbit/s are still called absent, though they no longer lose their progress.
Pages should shrink with the window. Shards take turns, so a rebuild still ends early if one page of each takes over 13.5 s: below 2 Mbit/s with 64 shards. It should count a node's new page for any shard as progress.

**FREEs** (`clear_floods_heartbeats`, `clear_swamps_node`). Give each node a queue of condemned replicas in each lane, as `frees_due` is, and a window of those that are unanswered.
A report of MISSING makes room. Repeat one only when a later one has been answered, or probe with the oldest alone. The server must also go on reading a connection to which it cannot write.

**Snapshots** (`snapshots_never_end`). Acknowledge each part, keep a window of them, and go on from the last acknowledged cursor. Judge a new backup by its progress, and not by how long the whole takes.

**Other repeats.** A node repeats SEALED and a drain's proposals every 100 ms, and asks for verdicts every 500 ms. Each is bounded in number, but none by the link.

**Slow is not dead** (`readers_get_node_given_up`, `repair_chokes_itself`).

1. Count any frame from a node as a sign of life.
2. Bound payload by time at the measured rate. A range's floor of 64 KiB is 105 ms at 5 Mbit/s, and a range that has lapsed leaves the window though its bytes are still queued.
3. When a node is given up, keep its session as *suspect* for `fragment_term`. Repair does not count on its replicas, as with `replace_now`, but they stay listed, and a heartbeat of the same incarnation
   reopens the session with no inventory. A wrong suspicion then costs a surplus piece. Its tombstones must be kept meanwhile, and a key that cannot be read without it must still be free for a new Put.

**Nodes that cannot take repairs** (`no_records_no_repair`). A node should report the room that its records allow. One whose trials fail should get no Puts, and be treated as `replace_now`.

**A demotion** unlists its source before the node has confirmed the copy on SSD. The node keeps the source until it has heard both verdicts. But if they are lost, and it then begins a new session without restarting or being given up,
its inventory offers only the condemned source. This was read from the code, and has not been shown. The mark of an unconfirmed copy would close it, for one more message and entry in each demotion.

**Finite links in the simulator.** Its messages have no size, so they never queue. Give each host one queue of bytes each way, drained at a rate that the seed draws, which messages and payload share,
in order on each connection. Then check, while the faults go on, that an object with enough intact pieces on running nodes is not destroyed, and that the number of short objects falls while there is room.
The deliberate bugs under "Recovery" in `tests/mutants/catchers` should then be caught by seeds. Today only unit tests catch them.
