# One prompt, 900 readers

*These binary trees have since been replaced by [split trees that are planned for a whole prompt](wide-fan-out.md).*

Two replicas cannot send a 40 MB chunk to 900 readers in any useful time, so the readers' own nodes must pass it on. The aim:
on 100 machines with equal links, no reader waits over four times as long as a lone one.

## What was measured

100 one-core virtual machines, each with a node and one or nine readers, and one more for the metadata servers. Links were
capped at 500 Mbit/s and ran through tunnels, with a round trip of 2 ms; processors varied. Nodes had `--max-rate 60MB`.
Readers arrived evenly over a second. Each machine ran:

```sh
kvtarn bench fanout --address META --parts 100 --part N --start-at T --local-node NAME --readers 100 \
  [--chunks 16 --chunk-bytes 8MB]
```

The table gives the slowest reader's wait over a lone reader's, which was 0.67 s for one chunk and 2.0-2.1 s for sixteen. There
was one run for each figure, and no wrong byte in any. The reports are in `results/fan-out-100-machines.json`.

| | 1 x 40 MB, 100 readers | 900 readers | 16 x 8 MB, 100 readers | 900 readers |
|---|---|---|---|---|
| No fan-out (`--no-fan-out`) | 98 timed out at 70 s; at best 49 | 889 at 40 s; at best 440 | 6.1 | all at 70 s |
| A tree of sealed copies (75eb3e5) | 11.2 | | 6.6 at the median; 2 timed out | |
| **A tree of relays** (c00eb97) | **3.05, 3.01, 3.11** | **3.64** | **2.66** | **3.05** |
| The same, all readers in one instant | 3.14 | | | |
| The same, a node near the root killed | 4.8; nobody failed | | | |
| The same, without `--max-rate` | 4.3 | | 5.8: it never began | |

Counted from the first reader's arrival instead of each one's own, the relays' last reader finished after 3.5-3.7 lone waits
(one chunk) and 2.8-3.2 (sixteen). The busiest node sent under 2% of the bytes, and the copies' space was back about 3 s later.

Other traffic, 100 reads a second of other 1 MB chunks, has a p99 of 45-75 ms when all is quiet. During a relayed storm it was
134-274 ms (one chunk) and 720-940 ms (sixteen), since every link is then full. Without fan-out it was 100-110 ms for one chunk,
which swamps only two nodes, and for sixteen 410 ms with 100 readers and 55 s with 900.

On one machine with 16 nodes and 900 readers of one 40 MB chunk (`kvtarn bench fanout --buffers 8GB`), the busiest node sent 7.5%
of the bytes, against 50% without fan-out.

## Without being told the links' speed

Without `--max-rate` a leader assumed 5 Gbit/s, ten times the truth here, and began the tree late or never. Counting the readers
who renew their leases would be too late as well: by the first renewal, 14 have been sent to the replicas. So a node now times
the writes that it receives, and reports the best of late (fadeb2f). A holder always has such a figure, from the hot chunk itself.

The same runs, on 100 two-core machines with the same caps, and no `--max-rate`. A lone reader took 0.65-0.72 s and 2.1 s.

| | 1 x 40 MB, 100 readers | 900 readers | 16 x 8 MB, 100 readers | 900 readers |
|---|---|---|---|---|
| **Slowest reader over a lone one** | **2.60, 2.60** | **2.43** | **2.48** | **2.30** |
| Other traffic's p99, ms (quiet: 43-68) | 903, 745 | 492 | 2,045 | 1,450 |
| No fan-out (timeout) | 98 failed (120 s) | 882 failed (30 s) | 5.10 | 792 failed (90 s) |
| Other traffic's p99, ms | 94 | 2,090 | 1,788 | 4,335 |

The crowd does better than with `--max-rate`, and other traffic two to six times worse. We suppose that the queue has moved from
the node, where transfers take short turns, into the network.

**Without fan-out, readers still fail, and early.** The leaders were answering that the holders were absent: it seems that behind
800 streams, a node's heartbeats do not get through its link for 1.5 s. A reader then gave up as soon as one of its streams
stalled for 0.75 s. It now reads on while any stream from that node advances. With that, 15 of 100 failed, and the median
waited 34 s, of a possible 32. Nothing gives heartbeats a way past payload on a full link, short of `--max-rate`.
(The heartbeats [turned out](busy-is-not-dead.md) to be lost rather than queued, and are now sent again sooner.)

## The choices

**Relays, not sealed copies.** A sealed tree pays a whole transfer, at half speed, for each level, and its readers wait in a
silence that they cannot tell from a fault: the experiment had to lift every limit on a stall. (We did not look into its two
timeouts.) Relayed bytes are unverified, but every reader verifies them anyway.

**The copies are not replicas.** The design had each published like a repair. That means a log entry for each of up to 1,800
copies, records that grow a thousandfold, and special cases in eviction, repair and draining. We never built it. A relay is
protected only by pins while it arrives, and nothing is gained by changing that when it is whole. So the tree is a leader's
note to itself, a node drops its copy after 3 s unread, and a failover forgets the tree and harms nobody.

**Two children each, counted and not timed.** On paper we first gave each new copy the earliest source that should be free again.
But a prompt's chunks share one link and are led by different servers, each of which would think that link free far too soon, and
all would pick the same early readers. A count cannot be wrong in that way.

**A broken branch goes back to the leader.** If a relay's readers fell back on the replicas, one death near the root would
send half the crowd there. They report it in a new lookup, up to three times, and the branch grows again.

**It begins only when a reader would wait 100 ms** behind others at the object's replicas, since copies displace cached chunks. In
15 s of `kvtarn bench replay --load 40` on eight nodes with one replica, `mix` caused no copy, and `shared`, which has rushes
on one prompt, caused 39 beside 2,059 Puts. A reader with no node of its own causes a copy only on a node that is far less busy
than the holders, so a long prompt that already covers the pool gets few.

## What we got wrong, and what is left

- We expected two lone waits and got three. The first two readers come before anybody knows that the prompt is hot, and read
  over eight streams, against one for the tree's root. That accounts for 2.9 on paper; we have not confirmed it otherwise.
- Without fan-out we expected slow readers, not failed ones. Each found its replica slow and moved to the other, losing its
  unfinished block, for ever. A stripe now does not go back to a replica that was slow before. On one machine with nodes capped
  at 25 MB/s, 64 readers of 16 MB went from none done in 60 s to all in 21.1 s, of a possible 20.5. The first table's first row
  predates this. But it was not the whole cause, as the second series shows.
