# A prompt that is steadily popular

## The problem, and how we knew

On [1,820 nodes behind 5 Mbit/s](twenty-six-racks.md#popular-prompts-cross-their-trees-again-and-again), at 25% load, about 3% of restores timed out, where plain sockets failed none.
That run's popular prompts take a link 2 to 6 s, and have one to fifteen readers a second. Trees were made for a crowd that comes once. These readers come so far apart in a tree's lower branches that each fetched the prompt again.

If a prompt takes a link T, and a copy stays for L, then its refetches can take T / (e × L) of a parent's link. With 6 s and 2 s, that is more than all of it.

240 nodes on six cores show the same. Three prompts of twelve chunks are published, and from the 14th second to the 60th each has three readers a second, on random servers. A prompt takes a link 5.6 s.

```sh
kvtarn bench replay TRACE --nodes=240 --link=0.005 --mtu=9000 --link-queue=200000 --memory=44MB --scale=0.01 \
    --timeout=40s --load=GBIT --client-threads=1 --node-flag=--threads=1 --near-copies=false
```

The trace's chunks have 28 MB before scaling, and the load is what keeps its own pace, about 0.18.

## Two causes

**A leader renamed a copy that it had not handed out for 2 s.** The node then fetched it again, even if it still had the bytes. **And a node dropped a copy after 3 s.**

Our first design was for nodes alone: to keep a copy longer if its name was fetched a second time. We did not build it, since the second fetch has another name. Many of the prompts are also popular for only
5 to 20 s, so a second round of fetches would be much of their cost. Either cause is enough: with one put back, the simulator's nodes receive 65 MB in place of 20.

## What shipped

1. **An inner copy stays for six times as long as its prompt takes a link,** from 3 to 15 s, and keeps its name for up to 25 s. The node adds up the copies that it has of one prompt, so no message changed.
   A leaf's copy goes after 3 s as before, and so do those of prompts under half a second, and all those of a draining node.
2. **Every parent gets half of its leaves before any gets the rest.** Four readers in a row had shared one parent, and needed all of its link.

We did not take the time from the fetch itself. A reader asks for 32 pieces at a time, so a fetch does not see how long the prompt is.

| Bound | Why it still holds |
|---|---|
| Erasure within 30 s | 15 s, and up to 10 s until the memory is wiped. An idle node keeps its timers while it has a copy. |
| A quota is charged for a plan's term and 3 s | An idle copy stays no longer than that after the plan that made it. Under a quota that is 13 s, and a name is kept for 10 s. |
| Half of the memory, and a 32nd for a narrow token | Unchanged. An idle copy makes room for a new one. |

## What each change gains

Each row is one run on the 240 nodes. No byte was wrong. The link limit's median is 5.4 s, and its p99 is 12.4 s.

| | Timeouts, of 383 | Mean wait, s | p50 | p99 | Bytes that nodes received for each restored |
|---|--:|--:|--:|--:|--:|
| Before | 213 | | | | 2.02 |
| **1** (c5d33c6c) | 0 | 12.7 | 12.2 | 25.2 | 1.07 |
| 1, and leaves dealt in turn to eight parents | 0 | 9.9 | 9.0 | 21.9 | 1.04 |
| The same, and a leaf's place is held twice as long | 0 | 9.0 | 8.7 | 17.6 | 1.11 |
| The same, and [due times counted once](crowds-and-busy-relays.md#what-changed) | 0 | 9.3 | 8.3 | 20.4 | 1.11 |
| **1 and 2** | 0 | 8.3 | 7.6 | 18.0 | 1.07 |

The options that lost are switches in d5b74f32. One more ran only on the 1,820 nodes: in a small, steady crowd, a reader's node is a leaf if its inner place is on a branch that nobody uses.
Each row here is one run of the main job at 25%, with no fault. A restore that failed counts with the time that it took.

| | Timeouts, of 12,546 | Mean wait, s | p99 | Hits, of an ideal 58% | Links' use |
|---|--:|--:|--:|--:|--:|
| Before; one rack's host withheld many of its cores | 343 | 7.1 | 40 | 39% | 44% |
| **1;** a metadata machine's host did, and 765 restores were unavailable | 1 | 3.5 | 19.8 | 44% | 40% |
| 1, eight parents, twice as long, and no unused branches | 0 | 3.6 | 20.5 | 48% | 40% |
| 1 and 2, and no unused branches; a rack's host withheld cores, and 8 were unavailable | 4 | 4.2 | 25.0 | 45% | 42% |
| **1 and 2** | 0 | 3.4 | 19.5 | 48% | 41% |
| Plain sockets | 0 | 2.6 | 12.1 | 58%, as given | 33% |

**There, all the gain is from 1.** The others differ by less than the machines did. We kept 2 for its gain on 240 nodes.

## What it costs

48 such nodes played `--workload=shared` at 40% for 100 s, each with 6 MB. That is ten seconds of its link, where a real node's memory is about thirty. The pool was full.

| Hits; of those lost, to eviction | Seed 1 | Seed 2 |
|---|--:|--:|
| Before | 58.5%; 6.1 | 57.2%; 3.4 |
| 1 | 54.5%; 7.5 | |
| 1, eight parents, and twice as long | 54.7%; 7.3 | |
| 1 and 2 | 57.5%; 6.5 | 56.5%; 3.2 |

So it costs about a point there, and up to four. Most of the rest was lost to chunks that were still being written. The p99 was 17.7 and 17.5 s before, and 19.9 and 14.1 after.

A crowd that comes once is no slower. With 144 readers on 48 servers behind 40 Mbit/s, three runs of each took turns on six cores, which were full.
The last reader waited 1.95, 2.03 and 2.10 times a lone one before, and 1.91, 2.00 and 2.07 after. Others' p99 was 1.6 to 1.9 s for both, about seven times their usual quiet one.
The copies' space came back after 8 to 12 s, where it had taken 3. **900 readers on 200 servers were not run.**

### In a pool of four nodes

`test_storm.py` kills a quarter of 200 writers, and asks that no space be reserved 5 s later. It began to fail, at 5 to 10 s. The survivors read the prompt back, and relays' copies count as reserved.
Before, the test had measured those copies' 3 s, and not the dead writers' space.

We first tried to keep copies for long only in trees of two levels (4f8c83f7), and then only where two relays hold no piece. Each brought that pool back to 3 s, and each lost the gain in the simulator's pool of 16 nodes.
A node does not know its pool's size, and the protocol was closed. So neither shipped. The test now holds the 5 s with no fan-out, and the copies' 15 s with it.
A second reader agreed that the old test was wrong, but found those two less strict where fan-out is on. So a third case holds the 5 s with fan-out, on a prompt short enough for its copies to go in 3 s.
The reader's own cure was a gauge for copies, which needs a new field.

## What is open

- **The p99 is 1.6 times that of plain sockets,** and publishes take twice as long as they do with no fan-out. Relays still fetch about 12 GB where 9 are restored.
  We infer that most of the excess is each tree's first filling: a handful of readers wakes a line of four or five relays for each piece.
- **A small crowd should have a shallow tree.** We did not try one. The upper places' links are all spoken for if the crowd then grows, and a leader cannot tell that at first.
- At 50% the 1,820 nodes still collapse, on their metadata machines' packets.
