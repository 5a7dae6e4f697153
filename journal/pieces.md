# Outliving a node without paying twice

## The problem

A stored object must outlive any one node or rack. Two whole copies did that, and halved the cache, doubled the publishing traffic
and used half of each drive's writes. In a pool of twelve machines at 371d929, conversations hit 16.8% with two copies and 30.6% with one.
Each chunk was also placed by itself, so a long prompt depended on nearly every node: with one copy on 32 nodes, one death left 1 of 100 long
prompts whole.

[docs/pieces.md](../docs/pieces.md) says what was built (04309c8, 1dad213, 70baaec), and [the results](results/pieces.md) have
the runs of real pools.

## The options

| | Bytes held for each byte | |
|---|---|---|
| Two copies | 2 | Built, and still there as `--replicas 2`. |
| **Pieces** | 1.25 | Built. Four pieces and their XOR, on five nodes. |
| Late pieces | 2 in memory, 1.25 on SSD | **Only modelled.** Two whole copies, cut into pieces when they are demoted. |
| Parity across chunks | 1.17 to 2 | **Only modelled.** Whole chunks, and one parity chunk for every six that a publish brings. |

The last two keep whole chunks, so a restore makes a quarter of the requests. They were played in
a model (`tools/model_redundancy.py`, last in bc46533) of the standard run's eight nodes, which place, demote and evict as the real ones do. It has no queues,
so it says nothing about waits. Each figure is the mean of three seeds.

```sh
python3 tools/model_redundancy.py
python3 tools/model_redundancy.py --budget
```

| Hit rate, % | chat | agent | shared | scan | mix | Bytes sent for each byte |
|---|--:|--:|--:|--:|--:|--:|
| ideal LRU, 3/4 of raw | 51.9 | 69.2 | 69.7 | 19.4 | 50.3 | |
| one | 64.0 | 83.4 | 74.9 | 25.0 | 58.8 | 1 |
| two | 24.7 | 8.4 | 60.9 | 11.0 | 25.4 | 2 |
| pieces | 54.1 | 70.9 | 70.8 | 21.1 | 52.7 | 1.25 |
| late-pieces | 51.0 | 64.9 | 69.7 | 19.9 | 50.1 | 2.74 |
| across | 48.3 | 64.0 | 68.0 | 20.6 | 49.3 | 1.23-1.54 |

With twenty times the memory on SSD, and the default write budget:

| Hit rate, % | chat | agent | shared | scan | mix | Bytes sent for each byte |
|---|--:|--:|--:|--:|--:|--:|
| one | 53.0 | 76.7 | 82.0 | 22.7 | 49.3 | 1 |
| two | 32.5 | 33.9 | 72.5 | 15.1 | 31.0 | 2 |
| pieces | 44.7 | 60.7 | 79.3 | 20.1 | 41.6 | 1.25 |
| late-pieces | 38.4 | 39.5 | 78.7 | 17.1 | 35.7 | 2.16-2.48 |
| across | 36.5 | 53.3 | 76.0 | 17.7 | 36.5 | 1.23-1.60 |

The model was checked against real pools on one seed with the budget. For one copy, two copies and pieces it gave 76.8, 34.2 and 61.1
on agents, where pools gave 76.1, 35.2 and 61.8; and 45.4, 28.4 and 38.4 on the mix, where they gave 45.7, 27.8 and 38.5. (Those pools had
chunks of 7% of full size, and a build that cut even those into four pieces.) Without the budget the model is about two points kinder than
a real pool.

**Pieces win on every kind of traffic.** Late pieces send more than twice the bytes, because a demotion crosses the network. Parity across
chunks looks cheapest on paper. But a Put must be protected when it returns, so a stripe cannot wait for the next turn, and a turn brings
few chunks. It also reads six chunks to rebuild one. Neither came close enough to be worth building.

## What pieces cost

- **A Put has five transfers to finish, not one or two.** It is as slow as the slowest of five nodes. With round trips of 2 ms, or too few
  cores, the default refuses Puts at half load where one copy refuses none. That costs hits too: see the results.
- **Two nodes that die together lose ten times as many objects** as with two copies. Keeping a prompt on eight nodes pays that back, since
  what matters is how many prompts stay whole.
- **A repair reads four bytes for each that it makes.**

More pieces would be cheaper still: six would cost 1.17. But they need seven racks, make smaller transfers, and worsen all three costs.

## Keeping a prompt on few nodes

Every chunk of a prompt names one placement group, a 32-bit number, which each metadata server turns into the same few nodes by hashing.
Standing groups of five nodes were the first sketch. They would have made the index smaller. They were not built, since a restore could then
draw on only four links, and somebody would have to own and mend the groups.

The sketch also told a conversation's own chunks from a shared system prompt by walking back over counts of uses, which takes a lookup for
each step. What was built asks only about the last known chunk: its first three continuations stay in its group, and later ones do not.

**What is left:** every prompt behind a system prompt depends on that prompt's nodes too. In about one draw in ten, the dead nodes held it, and
no prompt was whole until its few chunks were published again. Giving much-shared chunks more redundancy would mend that. It is not built.

## Wrong guesses

- **That eviction was to blame for 3.7 lost points on agents.** A long publish sends its head first, so the head is the oldest, and we
  suspected that it went first. In the model, dating a whole publish from its start gained about 0.7 points. In a real pool it gained nothing:
  74.3 with it and 74.5 without, against an ideal of 75.2. The same pool hit 69 when its links were half as fast and 9% of Puts were
  refused. A refused chunk wastes all that follow it.
- **That pieces had broken fan-out.** On 100 machines the last reader of a hot prompt took 7.5 times as long as a lone one. The nodes had
  48 MB of memory, of which copies may take half, and the prompt was 32 MB. On 64 capped nodes of one machine, the last reader took 4.2 s with
  pieces and 4.3 s with two copies; with 128 MiB, 2.4 s and 2.3 s.
- **That pieces would recover two thirds of one copy's lead under the write budget.** Hits there grow about in step with the objects that the
  budget can write. Pieces write 0.8 as many as one copy, and two copies 0.5, so pieces recover 0.6. One more loss is that five nodes judge a
  demotion each by its own bucket, which leaves holes in prompts. Judging by the pool's mean (`--shared-budget`) gains up to 3 points in the
  model. It gains as much for two copies, so the share stays the same. It needs a new message, and is not built.

[bugs/early.md](bugs/early.md) has the bugs that pieces brought.
