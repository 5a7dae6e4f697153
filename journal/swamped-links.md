# Naming a link that has slowed

## The problem, and how we knew

`status` should name a link that falls to a tenth within 3 s. In three runs at 55% load, with `--scale=0.0625` on five busy cores, it said "stuck" after 2.5 to 5.6 s. The node was marked as slow in one, after 9 s. In another a sound node was.
A trace of each heartbeat showed why.

- **The slowed node sent almost nothing,** and so measured no rate. Readers had left it, and its own server's restores kept its link's queue full.
- **Sound nodes stated low rates,** down to 9 MB/s of 78. We infer that they were measuring the slow server's reader.
- **That one client had them marked.** It names each node four times a second, which comes to eight reports, where four were enough. So the two witnesses were really one.
- **Trials took over two seconds** through that queue, which is how a node that moves nothing looks.

## Options

| | |
|---|---|
| Time a larger sample | Not built. Busy cores make it slow too, and it adds to the queue. |
| Count only the time in which the kernel holds bytes at the device | Not built. Busy cores would not mislead it, but it cannot see a slow port on the switch. |
| Believe only several machines | A pool with one client machine could then mark nothing. It is required only where the node has no rate. |
| **Divide a machine's reports among the nodes that it names** | Kept. A sound node's count stayed at 2.1 or less, where it had reached 7.8. |
| **The lag of a trial:** the time until its examiner's request arrives | Kept. It rose from 1-5 ms to 95-200. It needs only small packets, so it tells a swamped link from one that drops large ones. |

The lag stands in for a missing rate, if the node also sends little. It also lengthens the time before a node is stuck, to 48 lags. At first, 32 lags were added to the two seconds, and one node that dropped large packets was named only after 3.8 s.
These changes were not timed apart. On the five busy cores, two runs said "slow" after 2.1 and 2.3 s, with no other mark.
With the 48 lags, a third took 1.5 s. And in 40 s of the main job at 50% load, on 36 servers behind 25 Mbit/s, no node was marked, and none had been stuck when we read the logs near its end.

## Every fault

`./dev measure faults` at 363f9363, which adds the 32 lags. Four runs at a time had eight quiet cores each. No other server's restore failed, and no byte was wrong.

| Others' p99; longest, ms | Seed 2 | Seed 3 | Seed 4 | `status` says | After, s |
|---|--:|--:|--:|---|--:|
| No fault | 444; 785 | 774; 1,129 | 597; 633 | | |
| A node killed | 432; 664 | 721; 1,007 | | absent | 0.1 |
| Paused | 439; 669 | 710; 883 | | absent | 1.3 |
| Cut off | 438; 777 | 800; 1,019 | | absent | 1.5, 1.3 |
| Its link at a tenth | **570**; 832 | 842; 1,212 | 637; 925 | slow | 1.2, 1.5, 1.4 |
| It drops large packets | **592**; 765 | 841; 941 | 546; 692 | stuck | 2.4, **3.8**, 2.4 |
| A leader killed | 447; 774 | | | down | 0.1 |
| Paused | 447; 754 | 770; 1,000 | | down | 1.1 |
| Cut off | 448; 770 | 819; 914 | | down | 1.1 |

## What is open

- With seed 2, two faults raised the others' p99 by 1.28 and 1.33 times, where the aim is 1.25.
- Each run with a slow link had one mark. So did seed 2's with large packets lost. We did not record whose they were.
- With the 48 lags, on five busy cores, a node that dropped large packets was first called slow, after 1.8 s. Its connections to the metadata servers were failing too, which may have lengthened its lag.
- A first mark lapses after 4 s without enough reports, even while the lag stays long.
- The slowed server's own window does not shrink enough to empty its queue, and some of its restores fail.
