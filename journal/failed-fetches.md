# One policy for a failed fetch

## The problem, and how we knew

Readers, relays and repairs each had their own memory of failed sources, and the mover reported a cancel as a broken connection. Readers told the two apart by a flag.
Relays did not, and [banned the node](bugs/relay-bans-late-source.md). In one small run of the main job, relays left live sources 550 times.

## The design

`peer/failed_fetch.h` says what each ending means, how long it is remembered and how sources are ranked. Readers and repairs behave as they did. They differ from relays only in what they can do next:
a reader probes a failed node and so doubts it until it answers, and a repair has one source and so only chooses how long to wait.

## Why relays left live sources

We guessed that they found them slow. Counters said otherwise, in two runs on overfull cores: 378 and 814 were silent, 15 and 7 too slow, and none had a slow link.
On a link of 5 Mbit/s, a queue of 200 KB holds a reminder for a third of a second at each end.

So we ran slice 6 with relays that never left a silent source, logged each silence, and replayed the log under each rule. That run had enough CPU.

| A relay bears | Silences of live sources that exceed it | A paused source is left after |
|---|--:|---|
| 0.5 s, as before, without its doubling | 781 | 0.5 s |
| 1.5 s | 3 | 1.5 s |
| Six of its link's horizons, up to 1.5 s | 20 | 1.5 s on any slow link, and on one that tiny objects make look slow |
| Twice the longest lull of the last 3, 10 or 30 s | 204, 149, 89 | |
| **Three times that** | 92, 51, **25** | 0.5 s, unless live sources were lately silent too |

The last was built, with a lull that fades over 30 s. It also covers busy cores, which a link's rate says nothing of.

## The other changes

- **Too slow** now means that a piece would take half of its reader's whole time. It was half of the piece's share of that, which a busy link often misses.
- **A source in doubt has only the usual leeway** to show a first sign of life. Without a ban, each piece would otherwise wait 0.5 s for a dead holder.
- **Patience doubles only for other nodes.** A paused parent used to lengthen the wait for itself.
- **Bytes that a relay has yet to get leave its reader's window** with the first reminder. Only a dialled node is believed, or a writer could sit on its grants for nothing.

## What it gains

Little by itself, as the trial had shown. These are single runs on four cores of a busy machine, before → after.

| | |
|---|---|
| Slice 6, p99 over the limit | 3.3, 3.8 at 0.6.0 → 4.73. The run that never left a silent source had 2.64. Such runs differ by over one limit |
| 75 readers on 150 servers at 10 Mbit/s: the last over a lone one | 1.78 → 1.73 |
| The same: most prompts that a link received | 1.36 → 1.35 |
| 48 readers on 24 servers at 100 Mbit/s, with a relay paused: the last, in s | 2.67, 2.79 → 2.71, 2.86 |
| With a holder paused | 2.65, 2.68 → 2.67, 2.64 |
| Others' p99 in those four, in s, where 0.1 is usual | 0.95 to 1.08 → 0.74 to 1.31 |

The steps were not timed apart.

## What is left

- The last readers of those crowds are presumably the paused node's own, which wait 1.5 s for it and then share their link. [Leaving it sooner](relays-as-sources.md) was worse. Two paused relays were not run.
- A crowd's copies keep their head start, so other restores still wait behind them.
- A relay fetches a whole run though its reader wants only the head, which is an eighth of what relays fetch. A copy is sealed, verified and kept only as a whole, so stopping early would lose it for later readers.
- A relay waits for as long as its source sends reminders. So plans must never form a cycle.
- `stuck_node_is_no_source death` failed once on this change, on a machine with a load of 245, and its output was lost. Eight runs to find the cause did not show it, nor did eight on the code before. It is not explained.
