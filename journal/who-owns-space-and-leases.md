# Who owns space, and who owns leases

**Problem.** A full pool evicts thousands of objects a second while readers are fetching others. Space that is reused too
soon gives a reader another object's bytes. Whoever decides must also survive its own failover, and must never need to walk
30 million entries to do it.

**Choice.** A shard's leader owns names and leases. A node owns its space and its recency order. The node proposes what
should go; the leader unpublishes it, and only then says that it may be freed.

## The options

Only the first was measured; the others were rejected on paper, before there was code.

| Option | Why not |
|---|---|
| The metadata server owns both, as Mooncake Store's master does | It must find victims itself. At 30 M keys one such pass took 17.9 s (Mooncake 3b5a5941, 32 cores, January 2027). Its nodes check only an address, and a writer that was paused until its space had been reused corrupted other objects in 3 runs of 3. |
| The node owns both: a reader leases at the node | A lookup would promise nothing until a second round trip to every node of the prompt, so a scheduler could not look up in one process and load in another. Replicas could not leave together. |
| A record for each reader | It leaks when readers die, and 900 readers of one chunk would be 900 records to replicate. A deadline is one number. |
| Leases kept by the leader alone; its successor waits out the longest | Eviction would stop for 10 s after each failover, so a full pool would refuse Puts for as long. Only a rebuild pays that. |

## What building it taught

**A lease belongs to the record, not to each replica.** That saves 8 bytes an object and keeps a grant to 29 bytes of log.
The price would be that a hot object's replica could never leave. So a replica that leaves under a lease becomes a *tombstone*,
which keeps the deadline and gets no new grant. That one idea serves remove, clear, drain, a damaged copy, a lost node that
returns, and an inventory that offers a displaced object; "closed to new leases" needed no flag. `Removals` is the only
code that takes a replica out.

**A wrong guess: that a lost FREE does not matter,** since the node proposes the replica when it is cold, and hears FREE then. In a
pool with room to spare it never does, and a Clear cannot reach what the index lacks. Three special cases and a second, unlogged
list of recent FREEs grew up around that, and still leaked. Now every replica that is to be freed is a condemned tombstone until its node
confirms. At first that left out the one that a node had itself proposed, since it goes on asking.

| How a FREE is confirmed | Cost | Seeds of 10,000 that left a replica behind after a last Clear |
|---|---|---|
| Only in the special cases (cc6489b) | none | 37 |
| Each with a RECHECK, answered at once | A frame for each eviction: about a sixth more frames at the target load, by arithmetic. In six runs side by side, at a load average of 80 to 210, the busiest server took from 4% less to 14% more CPU. Too noisy to clear it. | not run |
| **The node answers with its next heartbeat** | Two log entries for each eviction, and no frame | 0 |

The Clear and the check were added to the simulator for the occasion. They were not kept, because one leak was still possible: a late
repeat of a proposal is granted after the node has stopped asking, and that FREE is lost too. [That is fixed](bugs/late-proposal-leaks.md), and the check is back.

"No frame" was at first untrue: each confirmation began a round of its own, and each tombstone's timer woke the server. Now the erasure
waits for the shard's next tombstone, and the timer for the next turn. Three builds ran side by side, five times, at a load average of
about 100 (`kvtarn bench meta --objects 20000 --nodes 100 --drivers 1 --lookups 8000 --puts 1000 --seconds 8`). The busiest server
took 0.265 cores before any of this, 0.300 at 07193fa, and 0.267 now. At five to eight times the Puts, where that machine could not
keep up, it took 5 to 18% more than before, and no less than at 07193fa. **The capacity on a quiet machine has not been measured
again.**

**Every grant is logged, even one that an earlier grant seems to cover.** Skipping those looked like a free saving on hot keys.
But the leader's clock may be the slow one: it can see 255 ms left where a backup sees 55.

**A copy's source is held by its ticket, not by a timed lease.** With a lease, memory could not be freed until a second after
each demotion, which is more than a small node holds. A ticket dies with its leader, and so does the copy.

**A wrong guess: that a lease can be copied without loss.** A learner counts what is left of a lease from when its snapshot
arrives, so each copy of a copy is a little later. Both the log and the table rounded up to a millisecond, and the test that
fails over about twenty times within one lease saw the sum, on a busy machine. They now round to 1 and 10 µs. The time in
transit remains, and cannot be removed while only durations travel; [the bounds](../docs/metadata.md#bounds) say so.

**Absence is not in the log.** Each server hides a silent node's replicas by its own heartbeats; only the end of a session
is an entry, and that one entry speaks for all its replicas. A server counts silence only while it is running, so one that
was paused for an hour blames nobody.
