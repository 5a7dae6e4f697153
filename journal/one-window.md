# One window in bytes, and one line

## The problem, and how we knew

[Turns](one-order.md) stop and wait, and thirteen rules had grown on them. In [the standard runs](standard-runs.md) the mean wait was 1.35 times a perfect link's in `narrow` and 1.66 in `wide`.
Four bugs of shares and overload were open, and each fix of one had brought back another. [The design](../docs/transfers.md) that replaced them is a window in bytes, shares by bytes, and one rule of admission.

## Turns against the window

Each cell is `dc91797` → `fb1120f`, one run of each on a virtual machine of 32 AMD EPYC cores. `narrow` at 70% and `crowd` ran alternately and alone. The rest ran side by side on 16 cores each, for 30 to 45 s, and
`faults` on 8 each. No run read a wrong byte. A star marks a run that hit too seldom to be valid. **A run that hits less has less to restore, which flatters its waits.**

| | Seed | Mean over perfect | p99 over the link limit | Shortest quarter | Puts refused, % | Hits (ideal) | CPU s/GB |
|---|--:|--:|--:|--:|--:|--:|--:|
| `narrow` at 70% | 2 | 1.37 → 1.19 | 1.17 → 0.99 | 2.7 → 1.9 | 11.4 → 12.6 | 46.6\* → 46.1\* (52.1) | 5.9 → 3.9 |
| | 3 | 1.34 → 1.23 | 1.20 → 1.12 | 3.0 → 2.1 | 2.9 → 2.2 | 49.8\* → 45.4\* (55.8) | 5.5 → 3.9 |
| | 4 | 1.41 → 1.24 | 1.13 → 1.04 | 3.0 → 2.0 | 4.3 → 7.9 | 50.1\* → 47.6\* (56.0) | 5.7 → 3.9 |
| At 50% | 2 | 1.25 → 1.24 | 1.07 → 1.15 | 2.2 → 1.8 | 0 → 0 | 51.3 → 50.5 (51.5) | 4.8 → 3.7 |
| At 50%, queues of 300 KB, MTU 1500 | 2 | 1.48 → 1.70 | 1.16 → 1.34 | 2.1 → 2.1 | 0 → 0.15 | 49.6 → 48.9 (50.2) | 6.4 → 4.6 |
| The same on a busy host | 3 | 2.17 → 1.88 | 1.80 → 1.59 | 3.6 → 2.8 | 6.6 → 7.8 | 49.6\* → 48.1\* (55.1) | 7.8 → 6.1 |
| At 50%, 1% dropped at the switch | 2 | 1.36 → 1.39 | 1.11 → 1.16 | 2.1 → 2.0 | 0 → 0 | 49.7 → 49.7 (50.2) | 5.5 → 4.2 |
| | 3 | 1.38 → 1.37 | 1.25 → 1.32 | 2.8 → 2.1 | 0 → 0.09 | 52.7\* → 52.9\* (55.1) | 5.7 → 4.3 |
| `wide` | 2 | One failed → 1.55 | 1.71 → 1.27 | 2.0 → 2.5 | 0.8 → 0.02 | 50.1\* → 48.3\* (53.7) | 24.9 → 23.7 |
| | 3 | 1.85 → 1.45 | 1.77 → 1.28 | 2.2 → 2.1 | 0 → 2.9 | 51.3 → 48.0\* (54.3) | 23.4 → 23.2 |
| | 4 | One failed → 1.73 | 2.19 → 1.51 | 2.7 → 2.7 | 0.6 → 1.6 | 48.1\* → 45.2\* (53.0) | 24.9 → 23.3 |

| | Seed 2 | Seed 3 | Seed 4 |
|---|--:|--:|--:|
| `crowd`: the last reader over a lone one | 3.04 → 2.39 | 2.43 → 2.44 | 3.09 → 2.59 |
| Others' p99 over their quiet one | 2.67 → 1.61 | 2.44 → 1.56 | 2.52 → 1.44 |
| `faults`, a node killed: other servers' p99, ms | 632 → 552\* | 844\* → 772\* | 546 → 607 |
| A node paused | 776\* → 524\* | 938\* → 825\* | 661 → 585 |

No restore failed in `crowd` or `faults`.

## Why Puts were refused

Links were half idle while Puts waited out their timeouts. A census of why each line waits (`9948480`) showed the sender's window full for 41% of that time, partly of restores. And a piece holds its node's memory
until its object's slowest piece is stored. We infer that such pieces fill these nodes' 150 MB, since more memory nearly ended the refusals. These are runs of `narrow` for 30 s, seed 1, on ten cores that were 70% busy.

| | Puts refused, % | Mean over perfect |
|---|--:|--:|
| Before | 17, 10 | 1.41, 1.46 |
| Nodes with 600 MB of memory and 400 of SSD | 1.2 | 1.47 |
| A: a client's publishes share what they offer ahead (`176c8f8`) | 8.7 | 1.40 |
| Each publish offers everything at once | 25 | 1.46 |
| That, and B: the sender's Puts do not count restores | 9.2 | 1.48 |
| **A and B** (chosen, with 2 MiB for each call in place of five parts) | 4.6 | 1.39 |
| A, B, and nor do the fetcher's | 3.1 | 1.45 |
| A, B, and no probe, without which `shared` fails | 11 | 1.27 |
| A write keeps its grant while it waits for space (`9c12e31`) | 15 | 1.61 |
| That, and a node shares its window by machine, not by connection | 41 | 1.70 |

The last two were our first guesses. Smaller ranges, and making a job's peers end together, gained nothing beyond the noise.

## How the rest was measured

*Real* figures are single runs of 30 s, seed 1, at `665611b`, on a quiet virtual machine of 32 AMD EPYC cores, mostly two at a time. Two runs of one configuration gave 1.24 and 1.29, so smaller differences mean nothing.
*Model* figures are of the real schedules in a throw-away model of the fleet: the benchmark's trace, queues at both ends of each link, and late wake-ups. It has no eviction, SSD or relays, and it routes requests evenly,
so it refuses far fewer Puts than the real pool. Each is the mean of three or four seeds, which differ by about 0.05. Commit `23b0eb1` has a variable `T_*` for each rule.

| Real, with 2 ms for Puts unless it says otherwise | Mean over perfect | p99 over the link limit | Shortest quarter's slowdown | Puts refused | Hits (ideal) |
|---|--:|--:|--:|--:|--:|
| `narrow` at 30% | 1.16 | 1.01 | 1.9 | 0 | 43.0 (44.4) |
| At 50% | 1.19 | 0.90 | 2.0 | 0.14% | 39.5 (45.2) |
| At 70%, twice | 1.24, 1.29 | 1.20, 1.36 | 2.2, 2.1 | 17% | 31 (45.4) |
| 4 ms for Puts at both ends | 1.22 | 1.01 | 2.7 | 9.2% | 33.5 |
| That, 10 ms for restores and 4 at the sender | 1.36 | 1.34 | 2.6 | 9.4% | 31.3 |
| No probe | 1.34 | 1.35 | 2.1 | 15% | 29.2 |
| No fan-out | 1.17 | 1.16 | 2.2 | 16% | 30.8 |
| No SSD | 1.21 | 1.02 | 2.3 | 16% | 28.0 |
| `wide` | 1.40 | 1.21 | 2.3 | 0 | 44.6 (49.1) |

## Each rule alone

The model of `narrow` at 70%.

| | Mean over perfect | Puts refused | A Put's median time, s |
|---|--:|--:|--:|
| All rules, with 4 ms for Puts at both ends | 1.19 | 0.5% | 1.1 |
| **2 ms for Puts at the sender** (chosen) | 1.14 | 0.2% | 0.9 |
| 2 ms for Puts at the fetcher | 1.15 | 8.9% | 2.4 |
| 4 ms for restores, in place of 6 | 1.25 | 0.7% | 1.0 |
| No head start for short restores | 1.46 | 0.6% | 1.1 |
| No ledger between the client and the node | 1.90 | 1.6% | 1.2 |
| No limit for one peer | 1.22 | 3.1% | 2.0 |
| No lapse | 1.20 | 3.7% | 2.0 |
| A Put is starved by its age, and not by how long its line has been held | 1.21 | 0.3% | 1.1 |
| The earliest chunk first, and not the peer that owes least | 1.22 | 1.1% | 1.1 |
| Lapsed bytes of Puts count against their job, and not their peer | 1.20 | 1.0% | 1.1 |
| No probe | 1.17 | 0.7% | 1.1 |
| Eight clients on a server | 1.23 | 1.0% | 1.2 |

Three of these are within the noise: how a Put counts as starved, which peer is next, and whom lapsed bytes count against. Each is a choice between two ways of equal size, and we took the one that was ahead.
Writing the ledger only when a neighbour is busy saved 42% of its writes, and cost nothing.

| Real `shared`: a restore's share of the link | |
|---|--:|
| All rules, twice | 39%, 41% |
| No probe | 15% |
| A wide window is not spread over flows | 20% |
| A probe of up to sixteenfold | 36% |

At first only restores probed, and a publish got 7% of that link. Now Puts probe too while their server has no restore, and a publish got 36% (one run on six busy cores). In the model that costs up to 0.02 of the mean,
and shortens a Put by 5 to 22%.

## What failed

- **A probe for all work.** Puts are slow whenever their peers are busy, so their window grew just when it should not. The model refused 7% of Puts, against 1.5% with no probe.
- **A window that follows the idle round trip, in place of the probe** (`6ca4381`). We expected a ping to show a foreign queue. But that queue swings between 3 and 12 ms, and the least ping shows 3: restores got 9 to 13% of the link.
  Believing fewer pings let the pool's own queues widen the windows that made them, and the model's mean rose to 1.3 and more.
- **Widening the window alone.** With 50 ms a restore still got only 23 to 29%. Losses held each CUBIC connection to about 130 Mbit/s, and one chunk at a time used four of them.
- **A range for every Put that is a second old.** Most Puts of a busy pool are that old. The model's mean was 1.40, against 1.11 with no such rule (one seed).
- **Telling the leaders the rate of the first ranges.** A shaper lets a burst through, so a link of 10 Mbit/s looked fast, and a crowd got no relays (`tests/cluster/test_wide.py`).
- **Moving all of a job's flows when its due time changes.** One job id on thousands of connections made that quadratic (`tests/bugs/line_quadratic.py`).
- **A head start for short Puts, and no Put while any restore is in the window,** gained nothing.

## Tenants and overload

Equal shares alone [let everything begin and nothing end](bugs/honest-puts-all-refused.md). Admission mends that, since it reckons with a job's share. Single runs on six busy cores:

| Test in `tests/bugs` | |
|---|---|
| `link_read_sizes two small` | The victim's restore takes 1,012 ms beside two flooding tenants and 336 alone: a third of the link |
| `link_liars` | 256 ms beside honest readers, and 257 when they lie |
| `link_sitters tenants crowd` | 10 ms alone, and 14 beside twelve tenants that sit |
| `honest_puts_all_refused` | 11 of 24 are stored, where 15 would fit |
| `heavy_tenants_refuse_light` | 8 of 8 are stored |
| `surge_wasted` | Whole restores get 98 to 100% of the link, in two runs |

## What was left open

[Even fill](even-fill.md) and [short queues](short-queues.md) take these up.

- `narrow` at 70% and `wide` hit too seldom to be valid, and less often than with turns. Their median publish takes 1.3 to 1.9 times as long. In `narrow`, 6 to 9 points count as evicted, for no known cause.
- With shallow queues on a quiet host, the waits were longer than with turns.
- Short restores take about twice as long as they would alone. They meet the Puts' queue at both ends.
- With two capped nodes, whole restores got 79% of the links in one of two runs of `test_three_times_the_capacity_wastes_little_of_it[restores]`, which asks for 80%. The cause is unknown. We guessed that a client turns away
  restores for an idle node because of its backlog at a busy one, but without the client's judgement four runs gave 75 to 83%.
- Capped flows, 10 Gbit/s, 30% load, eight clients on a server and the other faults were not measured with the final rules.
