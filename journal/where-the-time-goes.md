# Where the main job's time goes

## The question that one machine leaves open

On 1,820 nodes, how far is a restore's wait from what the links allow, in which phase is the rest spent, and what gives way first as the load rises?

1,820 busy nodes take about 100 cores, and popular prompts and the metadata servers' packets grow with the fleet, so 32 cores cannot answer. The smallest cluster that can is [that of the last runs](twenty-six-racks.md).

## The answer

At a quarter of the links' rate, **the p99 wait is 2.9 times the limit, and 1.6 times that of plain sockets.** The aim of twice the limit is missed. Nearly all of the wait is transfer, and the slowest restores wait for relays.
Before [relays kept their copies](steadily-popular-prompts.md), 2.9% timed out. The pool now carries 25% through the loss of a metadata machine and a rack with no failed restore of the main job.
At 35%, 1% time out. **It does not carry 50%.**

## The table

Each column is one run of [the step](../bench/machines/README.md) `main` or `sockets`, on the same 29 machines. They are runs 1, 17 and 2 [below](#every-run).

```sh
--nodes=70 --link=0.005 --mtu=9000 --queue=200000 --scale=0.01 --timeout=40 --seconds=90 --memory=44000000 --buffers=64000000 --load=25%
```

| | Before, e8649735 | After, a5fbe952 | Plain sockets |
|---|--:|--:|--:|
| Restores that failed, of 12,546 | 358 | 1 | 0 |
| Hits, of an ideal 58% | 39% | 47% | 58%, as given |
| **The wait: p50; p99, s** | 2.2; over 40 | **1.7; 19.0** | 1.4; 12.1 |
| The limit: p50; p99, s | 0.48; 6.4 | 0.52; 6.6 | 0.87; 7.6 |
| The mean wait; the limit's, s | 7.1; 1.3 | 3.3; 1.4 | 2.6; 1.8 |
| A perfect link's mean, for restores with a hit, s | 1.7 | 1.8 | 2.0 |
| **A restore: typical; slowest 1%, ms** | 2,200; 39,992 | 1,655; 22,875 | 1,394; 14,297 |
| Lookup | 91; 135 | 50; 75 | |
| In line for its own link | 222; 5,252 | 161; 3,288 | |
| Near copies | 4; 19 | 3; 13 | |
| Transfer from memory | 1,881; 34,582 | 1,439; 19,499 | |
| Buffers, writers, SSD and copying | 2; 1 | 0; 0 | |
| The limit of the same requests | 831; 5,151 | 785; 5,692 | 887; 7,589 |
| **A publish: typical; slowest 1%, ms** | 4,068; 39,991 | 3,006; 32,764 | 971; 26,009 |
| Claim | 107; 365 | 93; 237 | |
| Another writer of the same keys | 422; 15,979 | 337; 608 | |
| Sending, which yields to restores | 3,202; 23,492 | 2,369; 31,508 | |
| Commit | 336; 154 | 207; 409 | |
| **Half of the servers had finished; 90%; the last, s** | | | |
| At the limit | 85; 90; 102 | 85; 91; 102 | 85; 91; 102 |
| Lookups | 84; 89; 90 | 83; 89; 90 | |
| Restores | 94; 113; 129 | 87; 96; 108 | 86; 94; 110 |
| Publishes | 102; 115; 130 | 92; 101; 119 | 87; 98; 118 |
| Restores, by rack's machine | 124; 127; 129 | 103; 106; 108 | 99; 105; 110 |
| **Shares of the time up to the 90%** | | | |
| Racks' cores: computing; taken by the host; idle | 33%; 11%; 57% | 31%; 8%; 61% | 16%; 11%; 73% |
| Of their 8 cores, nodes' and clients' | 1.5 | 1.3 | 0.3 |
| Metadata machines' cores: computing | 34% | 32% | |
| Links sending: the mean; the busiest | 36%; 93% | 35%; 84% | 29%; 59% |
| Disks busy | 0 | 0 | 0 |
| Restores' waiting was for: transfers; their own link's line; metadata | 88%; 11%; 1% | 85%; 14%; 2% | |
| A reader's link was receiving, while it waited | 59% | 77% | 83% |
| **Why the slowest 126 restores were last** | | | |
| More work: within twice their limit | 0 | 2 | 70 |
| Metadata | 0 | 0 | |
| A slow machine | 6 | 0 | 13 |
| Waiting for relays, with room on their own link | 102 | 46 | |
| Waiting for relays, with their own link busy | 8 | 55 | |
| Otherwise, their own link was busy | 2 | 2 | 17 |
| A holder's link was busy | 8 | 19 | Not measured |
| A fault | None was made | None was made | None was made |
| None of these | 0 | 2 | 26 |

- **The limit** has each server's link carry only its own restores, in order of arrival, at TCP's payload rate, for the hits that the run had. A perfect link lets short restores pass long ones.
- **Requests arrive for 90 s,** so the time that a run takes says little. The waits leave out its first quarter. A restore that failed counts with the time that it took.
- **Phases** are the client's own account, which charges each moment to what the first unfinished chunk waits for. Typical is the mean of the middle tenth. Publishes had no such account, and now have four counters.
- **Shares** are from the kernel's counters, read twice a second. A link is busy above 80%. A machine is slow if its cores are 90% busy or its host takes 40% of them. A restore waits for relays if its slowest source is its own node.
- **The machines** were virtual, with eight AMD EPYC cores and a tunnel of one thread each. Their hosts took up to 60% of one's cores, and a different one's from run to run. Processors may differ twofold.
- **Chunks have a hundredth of their size, and links a five-thousandth of 25 Gbit/s.** So a transfer takes 50 times as long as on such a link, while the timers are real. That makes many more renewals for each request than a real pool has.

## Every run

They are in order, and none is left out. [These are the reports.](results/where-the-time-goes/) No byte was wrong. "Relays" are the changes of [that entry](steadily-popular-prompts.md), and "asking" is [below](#asking-for-verdicts-seldom).

| | Build | Step | Load | Failed | p50; p99, s | Mean lookup, s | Hits | Links | Packets a second, into a metadata machine | Most cores taken from a rack |
|--:|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | Before | `main` | 25% | 2.9% | 2.2; 40 | 0.10 | 39% | 44% | 27,000 | 46% |
| 2 | Plain sockets | `sockets` | 25% | 0 | 1.4; 12 | | 58% | 33% | | 60% |
| 3 | Before | `main` | 50% | 26% | 7.0; 40 | 4.18 | 12% | 63% | 44,000 | 60% |
| 4 | Before, with `--no-fan-out` | `main` | 25% | 8.7% | 0.9; 40 | 0.04 | 38% | 28% | 25,000 | 46% |
| 5 | Relays 1; a sick metadata machine | `main` | 25% | 6.1% | 1.7; 20 | 0.20 | 44% | 40% | 27,000 | 44% |
| 6 | Relays 1 | `main` | 50% | 22% | 3.5; 40 | 2.65 | 18% | 63% | 44,000 | 50% |
| 7 | Relays, a variant | `main` | 25% | 0 | 1.7; 20 | 0.06 | 48% | 40% | 27,000 | 57% |
| 8 | Relays, a second variant | `main` | 25% | 12 | 2.0; 25 | 0.14 | 45% | 42% | 27,000 | 60% |
| 9 | The same, with six metadata machines | `main` | 50% | 36% | 5.3; 40 | 4.44 | 16% | 56% | 46,000 | 37% |
| 10 | Relays | `main` | 25% | 0 | 1.7; 19 | 0.06 | 48% | 41% | 26,000 | 24% |
| 11 | Relays 1, asking | `main` | 50% | 2.4% | 2.6; 40 | 0.77 | 29% | 66% | 40,000 | 15% |
| 12 | The same, on 910 nodes | `main` | 50% | 2.0% | 3.1; 40 | 0.09 | 39% | 66% | 22,000 | 21% |
| 13 | Relays 1, asking | `main` | 35% | 1.1% | 2.6; 40 | 0.21 | 38% | 55% | 30,000 | 31% |
| 14 | Relays; one rack ended too late to count | `main` | 50% | 17% | 5.5; 40 | 3.55 | 21% | 64% | 44,000 | 26% |
| 15 | Relays, asking | `main` | 50% | 18% | 5.6; 40 | 3.46 | 20% | 67% | 43,000 | 27% |
| 16 | Relays, asking | `losses` | 25% | 0 | 1.7; 20 | 0.07 | 44% | 42% | 28,000 | 19% |
| 17 | After | `main` | 25% | 1 | 1.7; 19 | 0.05 | 47% | 41% | 23,000 | 24% |
| 18 | After | `losses` | 25% | 0 | 1.8; 25 | 0.06 | 46% | 42% | 27,000 | 37% |
| 19 | After | `shrink` | 25% | 5.5% | 2.0; 24 | 0.07 | 41% | 41% | 24,000 | 17% |
| 20 | Plain sockets | `sockets` | 50% | 0 | 2.6; 17 | | 56% | 58% | | 19% |
| 21 | After | `losses` | 50% | 26% | 3.7; 40 | 2.73 | 19% | 63% | 44,000 | 32% |

A run of `shrink` was also ended while its pool started, to change the build. "After" is a5fbe952, which has both changes and the rest of 0.6.0's.

## What stands in the way

### At 25%, relays

Without them (run 4) the typical restore takes 0.93 s and publishes are twice as quick, but holders' links are full, and 8.7% fail. With them, in the measured 68 s nodes receive 22.7 GB, where Puts alone are 10.0 (run 4).
So relays fetch about 12.7 GB while 9.3 GB are restored, and the links carry a quarter more than those of plain sockets, for fewer hits.

The slowest 1% had their link 74% busy, but only 62% of those bytes were their server's restores. The rest were Puts, and copies for other readers. The wait is 1.8 times the limit for prompts with under 16 requests in the run, 2.4 times for those with
61 to 200, and 3.2 times for the most popular. Slow publishes also cost 12 points of hits: the next reader comes while the chunks are still being written.

The thing to try is to relay only what the holders cannot send. Today a prompt that swamps them is relayed whole, for every reader.

### At 50%, links first

On half as many nodes (run 12), the metadata machines had room, and lookups took 89 ms. Still 2.0% timed out, and a typical publish took 12 s. Links were sending 66% of the time.
113 of the slowest 126 waited for relays. **So this limit is the product's, and not the tunnel's.**

Plain sockets carry 50% on all 1,820 (run 20), with no failure and a p99 of 17 s, where the limit is 9.4. They have no parity, and spread each prompt over the whole pool. Nothing above 50% was run.

### Then the metadata machines' packets

Calls that last longer send more, and at about 50,000 packets a second a tunnel is full. Lookups then take seconds, claims lapse, Puts start over, and sound nodes are given up. That happened in every run of `main` at 50% on 1,820 nodes but run 11.
Each pool had all its nodes and its redundancy back a minute after the load. A real network card passes far more packets.

**We guessed that more metadata machines would separate the two limits. They did not.** With six (run 9), each received as many packets as with three. A prompt's keys are spread over all leaders, so every caller sends each server a frame in each round,
however few items are in it. More servers divide the items, and not the packets.

A build that sampled one server's frames counted these, 45 s into run 11, in thousands a second:

| Heartbeats | Replication | Renewals of claims | New and waiting claims | Requests for the map | Lookups | Nodes' reports | Other frames | Packets with no frame |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 7.2 | 5.4 | 4.5 | 2.3 | 2.0 | 1.1 | 1.1 | 1.0 | About 18 |

The last are mostly bare acknowledgements of answers. Two changes were estimated from this, and not built. One beat for all of a client's renewals would save a tenth of the packets, and leave a claim less slack. Fewer requests for the map would save
a twentieth, and slow a failover. Neither would lift the links' limit.

## Asking for verdicts seldom

A node asked about each sealed replica twice a second until it was published, and each answer drew an acknowledgement. A leader says "published" unasked, so the answer nearly always serves only to free a dead ticket's space.
Where a server has 500 callers, a node with ample memory now asks every 2 s, with a heartbeat. It asks at the old pace as soon as a writer waits for room, and while it stops or drains. This shipped.

| | Before | After |
|---|--:|--:|
| Nodes' reports and questions at 25%, millions (runs 10; 17) | 1.35 | 0.43 |
| Packets a second at 25%, of which 11,500 are idle | 25,800 | 23,400 |
| Reports and questions at 50%, millions (runs 6, 14; 11, 15) | 5.5, 7.5 | 2.0, 1.9 |
| Restores that failed at 50% | 22%, 17% | 2.4%, 18% |

Run 17 has other changes too. **We took run 11 for a cure, and run 15 showed that it was none.** Run 11 had the healthiest machines. No gain in the wait was shown.

The first version also asked seldom after a failover, and two failovers then kept a dead writer's space for 6.9 s, where 5 are promised. A node now asks at the old pace for 2 s after it learns of a new leader. That is 61d42b16, which has not run on many machines.

## Faults

In runs 16 and 18 a metadata machine and then a rack went silent, and returned empty. No restore of the main job failed, against 312 in [the last runs](twenty-six-racks.md), and no sound node was given up.
**The checker failed both,** as it has every such run. It found no lost object. But 62 and 77 keys were missed by recording clients whose calls had used over 4 of their 5 s, and the pool never filled.

In `shrink` (run 19), 5.5% of restores failed, against 24% last time, when nodes had 10 MB. All but one were unavailable, and most came within 20 s of the loss of a third of the nodes.

At 50% (run 21), 26% failed, and sound nodes of another rack were given up. The checker objected to 122 keys that calls did not get, none of them with the answer "miss". It found no lost object among the recorded ones, and the pool was healthy afterwards.
The other runs at 50% had no recording clients, so their objects were not checked.

## A fault of the last runs' harness

Their clients had buffers for 6 MB of restores, and 638 restores waited for one, for up to 17 s at the p99. That counted as the pool's time. Here they had 64 MB, and none waited.

All this took 344 core-hours.
