# A relay is one more source, and feeds its children abreast

## The problem, and how we knew

At bc46533 the last of 900 readers waited 2.39 to 2.59 times as long as a lone one. And `./dev measure faults` gave this, four runs at a time on eight cores each. No other server's restore failed.

| Others' p99; longest, ms | Seed 1 | Seed 2 |
|---|--:|--:|
| No fault | 676; 956 | 502; 805 |
| A node killed | 641; 1,018 | |
| Paused | 632; 998 | 517; 828 |
| Cut off | 560; 801 | 492; 782 |
| Its link at a tenth, which was never marked | 646; 990 | **881; 1,320** |
| It drops large packets | 568; 899 | 546; **1,599** |
| A leader killed | 643; 1,007 | |
| Paused | 609; 915 | 544; 883 |
| Cut off | 619; 868 | 531; 887 |

## Crowds

Every figure is one run, and is the last reader's wait over a lone one's. No reader failed, and no node was marked as slow.

**Early readers join the trees.** One server received 2.2 prompts: its first reader stayed with the holders, while its node fetched the same bytes for later ones. A lease's renewal now returns relays, and the first renewal comes
after a sixth of a second however long the lease. Without that, only clients that had not measured their links, such as the benchmark's, would have renewed in time. It costs a long restore one more round of lookups.

That alone gained little. On 200 servers and 32 cores the busiest link received 1.17 prompts, but 900 readers had 2.36, 200 had 2.20, a quarter of the prompt 3.47, and 30% of other load 3.38. A paused relay gave 5.35, a paused holder 4.92,
and a killed leader 3.11. Others' p99 was 1.4 to 2.1 times their quiet one. With 900 readers the cores were 88 to 100% busy at the peak.

**Steps that are due by their place in the prompt.** We first blamed the other load. But a trace of each fetch showed some children of a holder getting the prompt's first chunk only after their siblings had nearly all of it. All of
a child's fetches were due at its reader's time, so a source served one child after another. Each step is now due when the reader would come to it. A tree's first member also takes its ordinary place, where it was a holder's fifth child.
These two were not timed apart. On 64 servers behind 25 Mbit/s, with runs, 3.00 fell to 1.59, though the first run also gave up on 35 relays for a shorter timeout.

With all of it, 64 readers on 32 servers had 1.43, 1.42 and 1.52, where bc46533 had 2.13, 2.32 and 2.32. They took turns on four cores, which were full at the peak. The new build also has runs. **The steps were not measured on 200 servers.**

| The same 64 readers | |
|---|--:|
| A quarter of the prompt; four times | 1.86; 1.60 |
| From SSD, twice | 2.28, 2.38 |
| Beside 30% of other load, whose p99 rose 1.6 times | 1.87 |
| A relay killed; paused | 2.16; **2.80** |
| A holder | 2.15; **2.61** |
| A leader | 1.79; 2.21 |

**What failed:** leaving one's own node after half a second of silence, in a crowd. On four busy cores sound nodes were that silent, readers gave up on 250 to 376 relays, and 2.62 became 2.92 to 3.68. So that one case still waits 1.5 s.

## Faults

- **Without a crowd, a copy comes straight from the holders,** and its reader and its node leave a source after the usual leeway. Before, two readers on one server could be routed through third nodes, and waited for them as a crowd does.
  With the next two rules, seed 2 gave 547 and 898 ms for the slow link, and 564 and 777 for large packets, on eight cores each.
- **A node begins a trial each second while callers give up on it,** and retries after 350 ms. `status` called the node that drops large packets stuck after 2.5 s. The old gaps add up to between 5 and 15 s.
- **A node states its link's rate by the last second alone.** The window's figure lasts for seconds, in each direction and each process, and the highest counted. In one trace the new figure was low within 2 s.
- **A reader reports a silent node too.** A link that has just slowed delays its reminders, so in that trace four reports took 6.5 s.

| All four, with `--scale=0.0625` on four cores, seed 3 | Others' p99; longest, ms | `status` says | Nodes marked slow |
|---|--:|---|--:|
| No fault | 764; 1,031 | | 0 |
| A node paused | 710; 929 | absent, after 1.5 s | 0 |
| Its link at a tenth | 694; 959 | **stuck, after 7.2 s** | **2** |
| It drops large packets | 932; 1,126 | stuck, after 3.0 s | 0 |

## What is open

- **A slow link is named late or never,** where the aim is 3 s. In a run that took 8.7 s, readers had left the node so promptly that its link was seldom full, and so it stated no rate. A timed trial could measure it.
  In two runs it was called stuck, which is the wrong cause: its trials took longer than the two seconds that six failures now do.
- Sound nodes stated under a third of the usual rate in 6 of 3,994 readings, with too few reports to be marked. But the last run with a slow link had two marks, so **one was [false](bugs/crowd-marks-healthy-node.md).**
  bc46533 had none in 16 runs on more cores. The shorter memory and the reports of silence may have made that likelier.
- From SSD, readers gave up on 115 and 153 relays, because holders no longer had the replica that a plan named. We infer that it had changed tier. Those readers are then sent to other servers' relays, though their own node is sound.
- The readers on a server whose node has failed each need its link for themselves, so five of them wait five times as long as one.

## On 200 servers it is slower

`./dev measure crowd` with 900 readers, on 32 cores. Each cell is bc46533 → 77005d4, which took turns. No reader failed. The old run of seed 2 was stopped by a time limit of ours.

| | Seed 2 | Seed 3 | Seed 4 |
|---|--:|--:|--:|
| The last reader over a lone one | → **2.82** | 2.22 → **2.63** | 2.49 → **3.00** |
| Others' p99 over their quiet one | → 1.88 | 1.47 → 1.76 | 1.64 → 1.99 |

So the gain on 32 servers did not carry over, and the aim of 2.5 is now missed. The cause is not known. The cores were full at the peak, and that commit also has runs and [a sender's shorter queue](short-queues.md), which needs prompt wake-ups.
