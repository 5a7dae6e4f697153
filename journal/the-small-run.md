# The small run

The main job's slow waits and lost hits had shown only on 1,820 nodes ([where the time goes](where-the-time-goes.md)). A small fleet's own traffic has no popular prompts, since their rates shrink with the fleet.
A slice of the large fleet's trace keeps them. `./dev measure slice` plays one on 120 servers, in under two minutes on five cores. It shows neither the metadata servers' collapse nor the failed restores that follow from it.

## Choices

- **It measures from outside the benchmark.** Flags in `kvtarn bench replay` would have been tidier, but ed364cf0 must be measured by the same means, and a new benchmark cannot drive old servers. So Python finds the replay's servers in `/proc`.
- **The clock waits for the fill by a `SIGSTOP`,** sent once the nodes have started. `--start-at` was not tried: it needs a guess at the time for setting up, and a wrong one wastes the run.
- **The fill passes for a caller on each node's own server.** Through the capped links it would take at least 49 s. Merely lifting the caps would leave each gauge with a false best rate, which it never forgets. That is from reading `gauge.cc`, and was not tried.
  So the switch's caps are lifted, and address translation makes the filler look local. Both are undone before the clock starts, and the caps are checked.
- **The ideal LRU is not told of the fill.** Cold prompts are older than all others, so it would drop them first, and its hits are the same.
- **The quota is never reached.** One that evicted would hold the tenant to less room than the ideal LRU has.
- **The p99 is that of `wait_ms`,** so it is infinite once 1% fail.

## Bytes carried, and packets

*Carried* is the payload that nodes sent, less what crossed their servers' loopback devices, over the bytes restored. The loopback also carries the piece of a Put that the writer's own node takes, which is reckoned to understate it by 0.02.
On a dozen nodes that error is larger than the figure. *Packets* are those that the kernel delivers in the switch's namespace, less its loopback's.

A throw-away build of ed364cf0 counted each read by its source, as a check:

| | Carried | By that build's counters | Packets | By its counters |
|---|--:|--:|--:|--:|
| Payload from the replay's `traffic` | 1.67 | 1.46 | 50 | 60 |
| **Payload from heartbeats** | 1.45 | 1.47 | 50 | 52 |

The first way was wrong, and so was that run's 60. The replay asks every node for its counters at each end of its window. On full links that stretched a window of 44.5 s to 53.6.
So on slow links, distrust the report's `traffic`, and its `to_nodes` and `to_ssd`. The status page has the same counters, from heartbeats.

## ed364cf0

Slice 6 of seed 1, on five cores of a shared machine. Every run of the finished script is here. No byte was wrong. The ideal LRU hits 59.3%, so only the run of plain sockets is valid.

| Case | Failed, of 960 | p50, s | p99, s (over limit) | Hits | Publish p50, s | Carried | Packets | Miss p99, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `sockets` | 0 | 3.8 | 15.0 (1.70) | Given | 4.0 | | | 0.0 |
| `plain` | 0 | 2.1 | 17.7 (2.51) | 38.1 | 9.8 | 1.43 | 51 | 0.5 |
| | 0 | 1.3 | 17.1 (2.55) | 31.6 | 8.0 | 1.48 | 57 | 0.4 |
| `full` | 0 | 1.4 | 16.6 (2.47) | 33.6 | 9.5 | 1.48 | 55 | 0.4 |
| | 0 | 1.3 | 16.9 (2.52) | 32.8 | 8.3 | 1.43 | 53 | 0.5 |
| Spoiled | 0 | 2.5 | 31.1 (4.25) | 38.6 | 11.3 | 1.58 | 45 | 4.1 |
| `quota` | 1 | 3.1 | 34.5 (4.58) | 43.3 | 5.7 | 1.63 | 52 | 0.4 |
| | 0 | 2.2 | 25.8 (3.52) | 41.7 | 6.0 | 1.53 | 52 | 0.4 |
| Spoiled | 30 | 3.0 | Infinite | 39.4 | 7.6 | 1.78 | 46 | 5.1 |
| `near` | 0 | 0.1 | 11.8 (1.75) | 31.1 | 6.6 | 1.25 | 54 | 0.4 |
| | 0 | 0.2 | 15.3 (2.24) | 33.9 | 7.0 | 1.29 | 52 | 0.4 |
| Spoiled | 0 | 0.8 | 23.2 (3.17) | 40.5 | 9.6 | 1.14 | 50 | 1.3 |

The pool is 93 to 94% full in `full`, and a fifth to a quarter full otherwise. **Read the p99 together with the hits:** the runs that hit less have less to carry, and mostly wait less.
A narrow token under a quota publishes sooner, hits more and waits longer. Why was not looked into.
