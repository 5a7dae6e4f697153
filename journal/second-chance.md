# A restore takes chunks whose Puts end while it reads

*This has not shipped: it was [set aside](set-aside.md) after 0.4.0.*

## The problem, and how we knew

Two of three runs of `narrow` at 70% load [were invalid](short-queues.md): the largest tenth of the prompts hit over 5 points under the ideal LRU.
The report put most of that down to Puts under way. The ideal LRU publishes in 0.2 s, and the pool's median publish takes about 0.8.

A large prompt's restore takes 0.3 to 1 s. It stopped at the first chunk that was missing when it *began*, though that chunk was often stored before it ended.

## The options

Single runs of seed 1 at half scale, on six cores of a busy machine. Each cell is of points under the ideal LRU: overall, and for the largest tenth. Like runs have differed by 0.7 and 2,
so **these do not prove either gain.** The switches are in c1a7f0c3.

| | Gap | Being written | Mean over perfect |
|---|--:|--:|--:|
| As it was | 4.0, 5.1 | 2.6, 3.4 | 1.09 |
| A Put gets one range in ten after giving way for 0.1 s, and not 2 | 3.5, 4.7 | 2.3, 2.6 | 1.21 |
| **A restore asks again while it reads earlier chunks** (chosen) | 3.7, 4.4 | 2.4, 2.7 | 1.09 |

The first takes its gain from every restore. The second never waits: once the earlier chunks are in, the chunk is a miss. It costs a lookup for each such chunk, after 50 ms and then ever less often.
It does nothing for a caller that looks up first and restores only what it found.

One whole run of `narrow` at ae217d3a, on 32 quiet cores, was valid with seed 3, which had not been. Its mean was 1.06 of a perfect link's, at 3.3 CPU s/GB. That commit also has [the sender's pings](senders-round-trip.md),
which stop a sender from probing a link that nobody else uses. We did not separate the two.

| Points | Evicted | Being written | Refused, or not yet computed | Beyond the ideal | Gap |
|---|--:|--:|--:|--:|--:|
| All prompts | 1.7 | 1.6 | 0 | -0.6 | 2.7 |
| The largest tenth | 2.1 | 1.7 | 0 | 0 | 3.7 |

**Seeds 2 and 4 were run only at half scale, on six busy cores, and were invalid before and after.** The gap follows the CPU for each GB, which we take for the machine's load. So these show no gain.

| Before → after | Gap | For the largest tenth | Mean over perfect | CPU s/GB |
|---|--:|--:|--:|--:|
| Seed 2 | 5.1 → 5.4 | 6.4 → 7.9 | 1.11 → 1.15 | 4.7 → 5.3 |
| Seed 4 | 6.8 → 5.3 | 9.9 → 6.2 | 1.26 → 1.14 | 5.5 → 5.1 |

## Agents' traffic with `wait`

The aim is 2 points, and **it is missed.** These are single runs of `--workload=agent --load=50% --wait=2s --scale=0.08`, seed 1, four at a time on eight quiet cores each. The switches are in ae217d3a. None was kept.

| | Gap | Of that, evicted |
|---|--:|--:|
| As it is, twice | 3.2, 4.6; 3.7, 5.8 | 3.0; 3.5 |
| A read counts as a use when its restore began, so that a tail does not outlast its head | 3.1, 4.6 | 3.1 |
| That, and the first chunks' depth counts for much more | 2.8, 4.3 | 2.9 |
| Reads earn no longer stay | 2.7, 3.3 | 2.6 |
| They earn twice as much | 4.7, 7.4 | 4.4 |
| No promotions | 3.1, 4.4 | 3.1 |
| Placement steers by fill three times as hard, and favours the writer's node less | 3.4, 5.6 | 3.0 |

Nearly all of the gap is eviction. In one run's table of requests, many restores stopped at a hole with stored chunks behind it. A node evicts the five eighths of a prompt that it has pieces of,
and the rest stays, useless, until another node gets to it. The longer stay for chunks that have been read costs this traffic up to a point, but was chosen for shared prompts, which we did not measure again.

## What failed

Three runs of `narrow` side by side, on ten cores each, had means of 1.3 to 1.5 and lost 5 to 9 points to Puts under way. They measured the lack of cores.
