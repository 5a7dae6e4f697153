# Readers feed readers

## The problem

On slow links at half load, the main job's p99 was 2.7 to 3.8 times the limit. The fixed trees of [wide fan-out](wide-fan-out.md) use a node
whatever it has to send, and make it fetch what its own server does not want. Links carried 1.3 to 1.55 bytes for each that was restored.

Release 0.6.0 had also deleted the relay for one server, in favour of near copies. Where those cannot hold the prompts, overlapping restores
on one server each crossed its link.

## What was tried

These are single runs of 120 nodes, with throw-away switches on 0.6.0. One limit of p99 can be noise.

| | p99 over the limit | Carried | A sudden crowd's last reader, over a lone one |
|---|--:|--:|--:|
| Fixed trees | 2.7 to 3.8 | 1.35 to 1.55 | 1.9 |
| No fan-out | 5.5, and 46 failed | 1.00 | |
| Relaying only the excess | 5.2, and 17 failed | 1.24 | |
| Shallower trees | 3.3 | 1.42 | |
| Readers feed readers, blind to backlogs | 2.8 to 6.0 | 1.13 to 1.32 | |
| By backlog, with no fixed trees | 2.1, 3.0 | 1.07, 1.21 | 2.6 |
| By backlog, with fixed trees beside them | 1.5 to 2.3 | 1.09 to 1.32 | 2.2, 2.4 |

So the wait follows the busiest source more than the bytes, and sudden crowds still need the trees.

## The design

There is one table of copies for each piece (`tree.h`), and one way to make a copy, charge it and put it in a plan (`way.h`). Only the choice of a
parent differs (`choice_of_relays.h`). The trial had kept two tables, so a crowd's first readers fetched a piece twice if the trees needed their nodes.

- **When a copy is worth it.** A restore's lease is twice what its link needs, so the leader knows a prompt's time without a new field. Backlogs are a heartbeat old,
  so a prompt must outlast two. On fast links few do. A client that reads only through its node now learns the link's rate from the server's ledger.
- **Which source.** Eight earlier readers are weighed. The trial's term for each object's own children needed a scan of all readers. The server's fading count of promised bytes stands in for it.
- **Lines end** at a reader's copy that should be whole, and have at most four that are filling. A copy names its parent's copy, and not only its node, so a node that comes again makes no loop.
- **A reader of under half a run** gets no copy, since a copy is of the whole piece.
- **One server.** The last four readers' nodes are remembered, and not only the last, because a rush interleaves servers.

[The runs at full size](half-load-at-full-size.md#what-the-small-run-had-hidden) then changed how a source is chosen, how long a line may be, and what counts as sudden.

## Measured

Single runs on seven cores of a machine that others were using. "Later" includes the changes to relays' patience and to copies' room, but not those to writers.

| | 0.6.0 | This alone, with the longer life of copies | Later |
|---|--:|--:|--:|
| 120 nodes, slice 6: p99 over the limit | 3.3, 3.8 (earlier runs) | 2.15 | 1.96, 1.91, and **4.7** |
| Carried | 1.55, 1.48 | | 1.29, 1.19, 1.25 |
| 100 sudden readers: the last, over a lone one | 1.99 | 2.06 | 1.57 |
| `--workload=shared`: p99, ms | 1,136 | | 738 |
| Its mean over a perfect link's | 1.42 | | 1.18 |
| The same at `--scale=0.1`, with the cores 90% busy: p99, ms | 1,448 | 838 | |

One run each of `fast` and `small` was from 10% slower to 6% faster than 0.6.0, while plain streams beside them varied by 12%. That settles nothing.

## A line could stall

In the run of 4.7, on cores that were 91% busy, seven restores timed out. Five had followed one another to one prompt, and never got its first chunk.
A run with the changes to writers had 31 such timeouts, all of one prompt of 46 objects. One more run was spoiled by the machine's load.
No loop of copies is possible, and the cause was not found. There are two leads.

- A node allows 128 fetches at each depth, which cannot deadlock only while a parent's fetch is always shallower than its child's. A line that ends at a copy which is
  wrongly thought whole breaks that, and so does one of over seven. It takes a prompt of over 32 objects, so it cannot explain the first run.
- Other readers in the first run queued in their own clients for just 10 s, which is the head start of a fixed tree's fetch.

A relay waits for as long as its source sends reminders, so nothing but the reader's deadline ended such a wait. [Both were changed later](bugs/relay-keeps-readers-waiting.md).
