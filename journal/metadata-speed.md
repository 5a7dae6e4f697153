# What a metadata server spends its time on

**Problem.** The first `kvtarn bench meta` with 1,800 nodes (5c3f23d) never finished. At the target load the server's one
thread was saturated, heartbeats waited, nodes were declared absent, and resent requests did the rest. The index hardly showed in the
profile; the allocator and protobuf's destructors were about half of it.

**The wrong guess** was that the cost is per key. It is per frame. A node sees 17 Puts a second, so nothing that it says or
hears is batched: each Put and its eviction are seven small frames, at several microseconds of system calls apiece. The
benchmark shows this only because every stand-in has its own connections. With shared ones it would have flattered us.

## What was tried

Three servers, 1,800 nodes, 2 to 3 M objects, on a quiet 32-core EPYC VM; one run of a few seconds each, so differences
of a third are noise. 1x is 120,000 lookups and 15,000 Puts a second.

| Version | Lookup p50 / p99 at 1x, ms | Beyond |
|---|---|---|
| One thread (5c3f23d); on a busy machine | collapsed | |
| Four *I/O thread* threads for sockets, arenas for messages, huge pages (68ca380, 06a2a77) | 1.49 / 2.98 | p99 37 ms at 2.5x |
| Backups apply in groups of 32 across shards; I/O threads encode; new Puts yield to work under way (31a3672) | 1.25 / 2.35 | 6.1 ms at 3x; behind at 4x |
| The same, with threads that spin while events are close | 1.04 / 3.10 | 6.5 ms at 3x; behind at 4x |
| Three I/O threads, spinning | 1.07 / 3.10 | 8.5 ms at 3x; behind at 4x |
| **Two I/O threads, spinning,** and half as many driver processes | 0.84 / 1.82 | not tried |

The last row is the default, and gave 0.81 / 1.78 at 30 M objects. It changed two things at once, and spinning was never shown
to help p99 by itself. The likely cause is that a thread which is kept busy need not be woken, and a lookup passes through
up to six.

In a small pool the I/O threads only cost: waking them was most of the 2.1 cores that three servers used on a real trace at 2,700 Puts
a second. So the first 64 connections stay on the deciding thread, and nothing spins with fewer than 512 (f53da3e).

## An audit that hung: congestion collapse

A run with six servers at five times the load was stopped 25 s into its audit. With the behaviour of that time switched back on,
six servers that were offered 6x answered **12,000 lookups a second, of 720,000**, and the audit then made no progress for over 4 s.
Nothing was stuck. Each connection may queue 32 KiB, so 1,800 of them queue seconds of work; callers ask again after 100 ms; and the
servers worked through the repeats in order. The stand-ins made it worse, by sending repeats with answers still unread. The 25 s
themselves were not reproduced.

| Option | |
|---|---|
| Answer "overloaded" | Needs the frame parsed and an answer sent, and turns a hiccup into failed calls. Not built. |
| Newest first | Lets one flooding client starve the rest. Not built. |
| Drop what is older than the resend time | Everything that is served has then been sent twice. Not built. |
| **Drop after 20 ms, once a queue has not drained for 100 ms** (223ef80) | The idea of CoDel. A burst loses nothing. At 6x, six servers answer 566,000 a second. |

Heartbeats had shared a queue with Puts and evictions, so overload could also make nodes absent. They now have their own.

## A returning server

It raised lookup p99 to 157 ms as a new process, and 15 ms otherwise. We suspected first touches of memory, and left that alone in
the end. Printing the p99 of each quarter second showed three other things.

| Cause | Change | p99 at 8 M objects |
|---|---|---|
| 3,600 connections double the kernel's table of descriptors again and again, and each doubling stopped a thread for 20 to 45 ms in a small test | Grow it at the start | 42 ms |
| In a handover, clients asked for the map before etcd had the heir, and then waited | The old leader sends it to them | |
| Rounds queued behind snapshots | One part in flight, not three; the copy takes 5.5 s, not 3.2 | 7.7 ms with both |

At 30 M it is now 5 to 7 ms (0275048).

## Five times the load: still missed

Lookups answered a second by three saturated servers with four socket threads, at 1 to 2 M objects. Puts are an eighth of that.
Each figure is 2 s of one run, and each group is another virtual machine, so compare within a group.

| Variant | Thousands a second |
|---|---|
| Shedding only | 436 to 504 |
| With mimalloc preloaded; with jemalloc | 526 to 537; 578 to 620 |
| | |
| Incoming frames in one buffer, and arenas' blocks recycled | 423 to 461 |
| With jemalloc | 513 |
| Without it, but frames encoded by the deciding thread | 489 |
| | |
| Frames encoded by the I/O threads, six runs with various flags of compiler and malloc | 487 to 603, mean 525 |
| **Frames encoded by the deciding thread,** four such runs | 552 to 639, mean 580 |

- **Moving work off the deciding thread made it slower.** We had given encoding to the I/O threads. But a message in memory is ten times
  its encoding, and all of it then had to come back from another core's cache. Undoing that also made the recycled blocks needless.
- **jemalloc** is worth a tenth or more, and `LD_PRELOAD` gives it to whoever wants it. It is not linked in, because the one binary
  is also the storage node and the benchmark of other stores, whose use of memory it would change.
- **Huge pages for the heap, a larger thread cache and `-fno-semantic-interposition`** were lost in the noise.
- **Several deciding threads** were not built. Six servers are the same thing with no new code, and just carry 5x on this machine.
  Inside one server, most frames would have to be split by shard and their answers joined, and the planner would have to stop every
  thread to plan.

From the two workloads, a lookup costs the deciding thread about 2.5 µs, its two backups' share included, and a Put with its eviction
about 30. The profile is flat, and looks like cache misses: eight frames for each Put, each about another node. What is left to try
is fewer frames. A node hears from a server only every 20 ms even at 5x, so batching them would delay Puts by about that much.

## Pieces, and all the rest of the work

**Problem.** Everything above was measured on a load that left out fan-out, renewals, demotions and promotions (13589a5 added them). Pieces
then put each object on five nodes. At the target the three servers now receive about 460,000 items a second, of which 125,000 are lookups.

| Tried | Found |
|---|---|
| A hot chunk's sources indexed by node (f1e8c35) | Kept. A lookup had visited every node with a copy. |
| Routine messages share the heartbeat (48591c3) | Kept. In one trial on eight real nodes, a Put and its eviction cost 13.5 frames before and 3.5 once the nodes were unhurried. |
| Backups apply on their own thread (ee36ede) | Kept. That was a quarter of the deciding thread in a profile of loading. |
| Most of a turn for lookups; no promotions when behind; patient proposals (b0ddf99) | Kept, on reasoning. The run with the old turns was disturbed by the host, so there is no fair comparison. |
| Slower copying of shards when behind (b0ddf99) | Removed. The returning server is what ends the overload. Recovery had taken 47 s, and two runs with this did not end in their time limits. That this was why **is an inference**. |
| No repeat of PUBLISHED when behind | Never landed. A Put took 1.07 s after a kill, which is when a leader gives up on a confirmation. A node with an old map answers the old leader, so the repeat is needed. |
| jemalloc; a larger thread cache and huge pages in glibc | Never landed. Median lookups of 1.9 to 2.8 ms with them and 2.5 to 2.9 without, at 3 M objects. |
| Several deciding threads | Not built. Leaders share the fleet, placement, namespaces and quotas, and each would have to be divided or locked. |

The profile is flat: no function has more than 4%, and the allocator has 14% in all. Three servers saturate at about one and a half times the
target, which is just what the survivors of a failure are given. [So the target takes six.](results/metadata.md)

What is left to try: several deciding threads; one tombstone for an evicted object, where there are now four; and one order for all
the pieces of a promotion or of a fan-out copy.
