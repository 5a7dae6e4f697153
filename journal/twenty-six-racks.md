# 1,820 nodes in twenty-six racks

## The question that one machine leaves open

Do about 1,800 nodes carry the main job through the loss of a metadata machine, a rack and a third of the fleet, wherever plain sockets carry it?

[The last runs](sixteen-racks-again.md) collapsed at half of the links' rate, when their machines could not pass enough packets. Since then clients admit restores by what the network carries, a Put replaces an object
that cannot be read, and late trials end. 1,800 busy nodes take about 100 cores, so 32 cannot show whether that is enough. A rack of 113 servers was more than its machine could carry,
so the smallest cluster that can answer has 70 in each of 26 racks, and three machines for metadata.

## The answer

**No.** At a quarter of the links' rate the pool outlived a metadata machine and a rack with no loss, but 3 to 7% of restores timed out, where plain sockets failed none. At half, the metadata machines could not pass its packets.

[Later runs](where-the-time-goes.md) carry a quarter, and say where the time goes. They also found that 638 restores of the sixth row had waited for the harness's buffers.

Each row is one run of [the schedule](../bench/machines/README.md), in this order, and none is left out. [These are the reports.](results/twenty-six-racks/) No byte was wrong. All had these flags:

```sh
--nodes=70 --link=0.005 --mtu=9000 --queue=200000 --scale=0.01 --timeout=40 --seconds=90
```

| Build | Step | Load | MB a node | Restores failed | p50, s | Hits; ideal | Sound nodes given up, at least | Objects lost that had redundancy |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| First | `losses` | 50% | 10 | 67% | | 11%; 61 | 0 | 0 |
| First | `losses` | 25% | 10 | 74% | | 8%; 58 | **77** | **2** |
| Second | `losses` | 50% | 10 | 30% | 21 | 14%; 61 | **19** | 0 |
| Third | `losses` | 25% | 10 | 7.0% | 3.6 | 39%; 58 | 0 | 0 |
| Third | `shrink` | 25% | 10 | 24% | 8.0 | 28%; 58 | | Not checked |
| Third | `losses` | 25% | 44 | 2.6% | 2.9 | 42%; 58 | 0 | 0 |
| Plain sockets, with no fault | `sockets` | 25% | 44 | 0 | 1.3 | 58%; 58 | | |
| Third, with relays' copies kept for 20 s | `losses` | 25% | 44 | 0.9% | 1.6 | 43%; 58 | 0 | 0 |

The first build was that of the question. The second has changes 1 to 3 below, and the third has all four, which shipped. **The third was not run at 50%.** Plain sockets are given an ideal cache's hits.
The checker failed every run of `losses`, as it did before: it is not told that the links are capped, and the pool never filled. In the second and third rows it also objected to replicas that were lost for no reason.

In `shrink`, about half of the restores failed for 25 s after a third of the nodes had stopped. By then Puts had replaced what could not be read, and failures were back at their earlier rate.

## The machines

They were virtual, with eight AMD EPYC cores each, and their hosts took cores away at times. Each passed its traffic through a tunnel with one thread. On a metadata machine that thread was full at about 50,000 packets a second inward.
In the second row one metadata machine was sick: it was 73% busy, and was deposed, before any load. So that row and the fourth do not compare two builds fairly.

## What was wrong

### Metadata servers stayed swamped by themselves

In the second row the servers still got 55,000 packets a second two minutes after the last request, where an idle pool sends 12,000. The pool never recovered. A lost packet silences a connection, and its caller tried a detour four times a second.
Each try costs two servers a connection and a handshake, which lost more packets. Within 4 s of the first trouble the servers had no descriptors left.

On one machine, 120 such nodes at 50% exchanged these packets with the metadata servers, for each node and second:

| Bare acknowledgements | Verdicts, and requests for them | Claims, and answers | Heartbeats | The map | Pings | Lookups | All |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 59 | 33 | 25 | 11 | 8 | 6 | 3 | 155 |

Nearly all of that is for Puts that wait, so it grows as the pool slows. Leases were our first suspect, and were innocent: their terms already grow with a restore's age.

1. A node's repeated requests for a verdict share its heartbeats' frames.
2. A caller whose doubt about the map has lasted asks less often, down to twice a second. A failover after a long outage may be noticed half a second later.
3. For 5 s after a ping was answered late, a caller waits half a second longer before a detour.
4. A detour that fails is tried ever less often, down to once in 4 s.

The last two apply only where a server has 500 callers, as these had. At first they applied to all. The fault suite then found nodes absent, and keys unavailable, when a partition followed another fault.
A small pool cannot be swamped by its detours, so it would pay that for nothing. The threshold itself has not run on many machines.

With the first three, at 50%, no server ran short of descriptors, and the packets fell to the idle rate within 20 s of the load's end. What each gains by itself was not measured.
Sound nodes were still given up there, since no server had heard them for 13.5 s.

### Popular prompts cross their trees again and again

At 25% the metadata machines had room, and restores timed out from the twelfth second, before any fault. They were of long, popular prefixes, which take a link 6 s. A relay drops its copy after 3 s without a reader.
So below the top of a tree each reader pulls the prompt through every level again, and the top sends it as often. The links were 44% busy, against 33% for plain sockets.

Keeping copies for 20 s cut the timeouts from 309 to 110, and halved the median wait. **That has not shipped.** Copies displace cached chunks, quotas are charged for 3 s of them, and erasure has a bound of 30 s.
The design to try keeps a copy for 15 s only if it is fetched a second time, and has no quota. The fault needs a prompt that takes a link more than about 1.5 s.

### Near copies on tiny nodes

A node lends memory in pages of 2 MiB, and takes them back within 250 ms, even from a slot that is being filled. With 10 MB, 11,199 chunks failed their check and were read again, of 63,230. With 44 MB, 8 did.
Some were counted as `checksum_failures`, which should mean a bad replica. They now count as `bad_near_copies`.

### A smaller backlog for publishes was tried, and dropped

Each publish offers at least 4 MiB ahead, which is 7 s of such a link. Scaling that to the link raised the hits of 48 nodes from 29% to 35%, of an ideal 44, in one run, and saved a tenth of the packets.
It would change nothing above 70 Mbit/s, and a client that had read only tiny objects would take its link for slow.

All this took 175 core-hours.
