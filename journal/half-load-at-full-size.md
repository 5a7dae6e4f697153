# Half load at full size

## The question that one machine leaves open

Do 1,820 nodes carry the main job at half of their links' rate, in a full pool, once writers share a prompt and readers feed readers? What gives way first as the load rises?

The small run has neither the metadata servers' packets nor the most popular prompts of a large fleet. 1,820 busy nodes take about 100 cores, so the smallest cluster that can answer is [that of the last runs](where-the-time-goes.md).

## The answer

**It now carries half load, but not within twice the limit.** In three runs 0.01%, 0.11% and 0.32% of restores failed, against 3 to 5% for 0.6.0 on those machines. The p99 is 2.9 to 3.1 times the limit, where 0.6.0's is the timeout.
Hits rose from 25-28% to 43%, which is 13 points under the ideal, so no run is valid. **The checker fails every run,** and with a lost rack 2% of restores fail. No byte was wrong.

## The table

Each column is one run of [the steps](../bench/machines/README.md) `fill main`, on 3 machines for metadata and 35 racks. They are runs 4 and 3 below, which were the best of each. Plain sockets were not run again; [before](where-the-time-goes.md), their p99 was 17 s.

```sh
--nodes=52 --link=0.005 --mtu=9000 --queue=200000 --scale=0.01 --timeout=40 --seconds=90 --memory=44000000 --buffers=64000000 --load=50%
```

| | 0.6.0 | db0912dd |
|---|--:|--:|
| The pool was this full: at the start; in the median | 97%; 93% | 97%; 93% |
| Restores that failed, of 25,828 | 750 | 3 |
| Hits, of an ideal 56% | 28% | 43% |
| **The wait: p50; p99, s** | 3.7; over 40 | **1.1; 22.1** |
| The limit's p99, s | 6.5 | 7.7 |
| **A restore: typical; slowest 1%, ms** | 3,718; 39,991 | 1,136; 26,432 |
| Lookup | 331; 514 | 73; 134 |
| In line for its own link | 309; 4,517 | 88; 3,109 |
| Transfer | 3,076; 34,958 | 973; 23,188 |
| The limit of the same requests | 632; 4,892 | 625; 5,372 |
| **A publish: typical; slowest 1%, ms** | 21,581; 39,998 | 8,722; 39,993 |
| Claim | 402; 3,087 | 245; 592 |
| Another writer of the same keys | 5,384; 13,122 | 1,331; 0 |
| Sending | 15,362; 22,967 | 6,792; 36,878 |
| Commit | 432; 815 | 353; 2,521 |
| **Half of the servers had finished; 90%; the last, s** | | |
| At the limit | 87; 91; 102 | 88; 92; 103 |
| Lookups | 87; 90; 98 | 87; 90; 90 |
| Restores | 104; 115; 129 | 89; 97; 111 |
| Publishes | 113; 119; 134 | 100; 107; 125 |
| **Shares of the time up to the 90%** | | |
| Racks' cores: computing; taken by the host; idle | 38%; 10%; 53% | 35%; 11%; 54% |
| Metadata machines' cores: computing | 39% | 36% |
| Links sending: the mean; the busiest | 59%; 98% | 52%; 90% |
| Disks busy | 0 | 0 |
| Restores' waiting was for: transfers; their own link's line; metadata | 88%; 9%; 3% | 81%; 16%; 3% |
| **Why the slowest 259 restores were last** | | |
| Waiting for relays, with their own link busy; with room on it | 154; 76 | 127; 112 |
| More work: within twice their limit | 0 | 8 |
| A slow machine | 11 | 6 |
| Their own link; a holder's; others | 10; 6; 2 | 4; 2; 0 |

The limit has each link carry only its own server's restores, for the hits that the run had. [The last entry](where-the-time-goes.md#the-table) defines the rest.

## Every run of a finished build

They are in order, and [these are the reports.](results/half-load-at-full-size/) One more run of 0.6.0 was lost, because the next was started over it.
The machines' hosts took up to 65% of their cores, a different one's each time. So 85 were tried with a busy loop, and those that lost the least were used. Runs 1 and 2 had 28 racks of 65.

| | Build | Step | Failed | p50; p99, s | Over the limit | Hits | Packets | Sound nodes given up | Most cores taken | Keys that the checker objects to |
|--:|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 0.6.0 | `main` | 6.6% | 4.5; 40 | Over 6 | 23% | 72 | 0 | 40% | 132 |
| 2 | 3be13ac7 | `main` | 1.9% | 1.6; 35 | 4.6 | 42% | 58 | 0 | 63% | 140 |
| 3 | db0912dd | `main` | 0.01% | 1.1; 22 | 2.9 | 43% | 54 | 0 | 29% | 44 |
| 4 | 0.6.0 | `main` | 2.9% | 3.7; 40 | Over 6 | 28% | 70 | 0 | 39% | 86 |
| 5 | db0912dd | `main` | 0.11% | 1.3; 23 | 2.9 | 44% | 55 | 0 | 53% | 102 |
| 6 | The same pool | `losses` | 2.1% | 1.5; 40 | Over 5 | 39% | 56 | 0 | 40% | 92 |
| 7 | 0.6.0 | `main` | 4.8% | 3.1; 40 | Over 6 | 25% | 69 | 0 | 50% | 172 |
| 8 | db0912dd, at 65% | `main` | 4.2% | 2.3; 40 | Over 4.8 | 36% | 66 | 6 | 64% | 213, and 36 replicas |
| 9 | 1d56ad20 | `main` | 0.32% | 1.1; 24 | 3.1 | 43% | 55 | 0 | 38% | 72 |

Packets are into the metadata machines, for each node and second. They include replication, and about 3 that the recording clients' Removes cause, since each sends every node a map.

- **The checker** objects to reads of saved keys that timed out or were unavailable, in calls of 5 s behind these links. In runs 3 to 7 and 9 no key was told "miss". Keys behind a gap give no reason, so a false miss could hide among them.
- **With a lost rack** (run 6), nearly all the slowest restores were of popular prompts that were under way at a fault. Why they did not recover within 40 s was not found.
- **At 65%** the slowest waited for metadata, whose machines received 48,000 packets a second each. So those broke first, or the rack that had lost two thirds of its cores; this run cannot tell which. Links were 72% busy.

## What the small run had hidden

The designs for [readers](readers-feed-readers.md), [writers](writers-share-a-prompt.md), [room](room-for-copies.md) and [failed fetches](failed-fetches.md) were chosen on slices whose most popular prompt is the fleet's sixth.
At full size 1% of requests is one prompt's readers, so the top few decide the p99. Together those designs first gave 4.8 times the limit.

A throw-away build logged each relay's fetch, so that a slow restore's last piece could be followed back to where it had waited. These are single runs, of 40 s in an empty pool and with a timeout of 25 s, unless they say otherwise.
Each row has the changes of the rows above, but for those in brackets. One or two prompts decide such a run, so small differences are noise.

| | Waits of over 16 s | Failed | Hits | Most cores taken | Where the slow ones waited |
|---|--:|--:|--:|--:|---|
| The early trial on 0.6.0; 90 s | 17% | 11% | 35% | 65% | Metadata, on three starved racks |
| The designs together; 90 s, full | 13% | 1.2% | 43% | 27% | Fixed trees |
| No fixed trees, and slow readers feed too; 60 s | 9% | 2.2% | 40% | 38% | |
| The same, logged | 12% | 5.3% | 42% | 63% | Holders; pieces that were asked for late |
| (A head start for all copies, and none for Puts) | 5% | 1.8% | 41% | 42% | Holders |
| Promises that drain at a link's pace; more pieces at once; patience | 6% | 0.7% | 46% | 32% | Lines of relays |
| (The same, with no patience and a starved metadata machine) | 5% | 18% | 36% | 48% | Holders |
| A node's inbound backlog counts (and a head start for all copies) | 3% | 1.1% | 38% | 32% | Holders |
| (Leaving a relay after 4 s in line; a third of the Puts' head start) | 4% | 2.1% | 43% | 40% | Holders |
| A late line is no cause to go to the holder | 5% | 0.9% | 46% | 30% | Spread over lines, holders and inbound links |

1. **A reader that took over 13 s never counted as finished,** so a slow crowd stayed in the fixed trees, which kept it slow.
2. **We guessed that the trees were the whole cause. They were not.** One holder was given 30 s of work in 8 s. A restore gets all its sources at once, but asks them as it goes on. So no backlog showed that work, and the leader's own count of it faded in a second.
3. **A restore had only 16 to 32 pieces under way,** which is half a second of this link. Each then waited seconds in some line.
4. **Every way out of a late line leads to the holder,** whose line was mostly the cause. Leaving silent sources, leaving after 4 s and avoiding late lines each swamped it.

The changes of one row were not measured apart. One more run was spoiled: a starved metadata server went on without its backups and was then deposed, so 22 shards were rebuilt, and half of all restores were unavailable for the rest of the run.

## One beat for claims

A client now repeats all its claims together, every 400 ms, where each had its own 250 ms. After a late answer it waits 300 ms, and not 100, before it repeats a request or asks for the map; no heir takes over sooner. On quick links that wait is unchanged.
In the early trial this took the small run from 52 packets to 36, but that also switched on what only large pools do. By itself the shipped form was not measured. With everything else, the small run has 42 to 47, against 48 to 53.

At full size these frames remained, for each node and second: 12 heartbeats, 9 of replication, 4 of renewals, 3 of reports and 2 of lookups. About 19 more packets were bare acknowledgements, 5 of them for pongs.

## On one machine

3be13ac7 and 0.6.0 ran alternately, three times each, on 32 idle cores. These are medians, and then the worst runs. The slices were not tuned on. Four of them ran at once on five cores each, **which was too few:** 7 of 0.6.0's 12 runs and all of the new ones count as spoiled.

| | 0.6.0 | 3be13ac7 |
|---|--:|--:|
| Slice 4: p99 over the limit; hits, of 64% | 3.3 (4.4); 32% | 5.0 (infinite); 39% |
| Slice 4, full | 3.3 (4.2); 32% | Infinite; 42% |
| Slice 7: of 56% | 4.6 (5.1); 48% | 4.3 (4.4); 52% |
| Slice 7, full | 4.9 (5.1); 47% | Infinite; 51% |
| Restores that failed in all twelve, of 14,946 | 2 | **272** |
| Bytes carried for each restored | 1.31 to 1.65 | 0.95 to 1.08 |
| `--workload=shared`, at a scale of 0.375: p99, ms; mean over a perfect link's; hits | 1,099 (1,114); 1.58; 72.8% | 787 (852); 1.41; 71.9% |
| 900 sudden readers: the last, over a lone one | 2.64 (2.81) | 2.27 (2.78) |
| `narrow`: p99, ms | 707 (723) | 703 (707) |
| `fast` restore, Gbit/s | 193 (192) | 183 (183) |
| `small` restore, Gbit/s | 86 (84) | 89 (80) |

`agents`, the publishes of `fast` and `small`, and 4660a828 were not run. Copies from before the measured time can take the bytes carried under 1.

**The failures are a regression.** Of seven later runs of slice 4 on six cores, one that was not spoiled failed 132 restores, and another 6. Logs showed no cycle of fetches. In each run most stuck fetches led to one or two relays, which had kept them waiting for over 20 s.
A relay is now left after 10 s of that. **That did not end them:** nine more runs of the full case failed 0, 0, 0, 0, 0, 1, 1, 26 and 60, with a p99 of 2.4 to 5.1 times the limit in the seven best. All but one were spoiled.
In those that were logged, the longest waits were now in the lines of one or two holders, for up to 40 s. So the small run misses its bars, and whether leaving after 10 s gains anything is not shown. Run 9 has it, and was no better than runs 3 and 5.

## What stands in the way

- **The p99: a popular prompt's reader depends on a hundred nodes, and waits for the worst.** Work comes to a node after it was chosen, and a line cannot be changed, but for going up it. In the last logged run, a slow restore's final piece spent 4.5 s on hops between filling copies,
  3.4 s in line at a whole one, 3.2 s behind other restores on inbound links and 2.1 s at a holder. Two holders were behind 60% of the fetches that took over 18 s. Untried: asking the leader for another parent, and reading the parity in place of the busiest holder's piece.
- **The hits: 13 of the 13.4 lost points were still being written.** A typical publish takes 8.7 s, of which it sends for 6.8. Links are 61% busy, and a publish needs the eight nodes of its group, which popular prompts keep busy. Hits and the p99 trade against each other: with copies ahead of wanted Puts, half as many waits were long, and 7 points were lost.
- **The packets** are 54 for each node and second, and 20 when idle.

All this took about 530 core-hours.

## After relays were judged by their pace

Slice 4 ran plain and full, four at once on five idle cores each, in three alternating rounds. [That fix](bugs/slow-reader-times-out-others.md) did not end the bursts that swamp a node, and twelve runs cannot tell whether it made them worse.

| Of 12 runs | Restores that failed in each, of 1,118 | Median p99 over the limit | Median hits | Spoiled by slow misses |
|---|---|--:|--:|--:|
| 2e3d0e6f | 2, 7, 29, 36, and none in eight | 3.0 | 41.8% | 2 |
| 253d80f8 | 5, 10, 12, 14, 103, 119, and none in six | 3.7 | 43.1% | 8 |

The two worst were full, and carried 1.3 bytes for each restored, against 0.9 in sound runs. So their readers seem to have got no copies. The slow misses came by round, and are not explained.
