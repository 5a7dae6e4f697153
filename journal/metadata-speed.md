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
| Four *porter* threads for sockets, arenas for messages, huge pages (68ca380, 06a2a77) | 1.49 / 2.98 | p99 37 ms at 2.5x |
| Backups apply in groups of 32 across shards; porters encode; new Puts yield to work under way (31a3672) | 1.25 / 2.35 | 6.1 ms at 3x; behind at 4x |
| The same, with threads that spin while events are close | 1.04 / 3.10 | 6.5 ms at 3x; behind at 4x |
| Three porters, spinning | 1.07 / 3.10 | 8.5 ms at 3x; behind at 4x |
| **Two porters, spinning,** and half as many driver processes | 0.84 / 1.82 | not tried |

The last row is the default, and gave 0.81 / 1.78 at 30 M objects. It changed two things at once, and spinning was never shown
to help p99 by itself. The likely cause is that a thread which is kept busy need not be woken, and a lookup passes through
up to six.

In a small pool the porters only cost: waking them was most of the 2.1 cores that three servers used on a real trace at 2,700 Puts
a second. So the first 64 connections stay on the deciding thread, and nothing spins with fewer than 512 (f53da3e).

## What is left

Five times the load is not reached; [the results](../docs/results/metadata.md) have the figures. The deciding thread is the
limit. Its profile is flat, and about 40% of it is outside our own functions: parsing, allocation and the event loop.

- **More servers** is the remedy today: six carried 4x on a machine that they had to share with the load.
- **Several deciding threads,** each with its own shards, is the real one. Shards share only the fleet table and the etcd
  record, but those are one actor's state in the simulator too, so it was not attempted.
- **Fewer frames.** Nodes could hold proposals for a few milliseconds, and a sibling's FREE could wait for other traffic.
- **A returning server** raised p99 to 157 ms when it was a new process, and to 15 ms when it was not. The 3,600 connections that
  arrive at once, and first touches of 3 GB, are the suspects. It was not profiled.
