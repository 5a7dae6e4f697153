# A check of the last changes before 0.6.0

Somebody who wrote none of them read the changes since e8649735, and attacked each on real processes. The machine was busy throughout,
with a load of 50 to 95 on 32 cores. "Before" is e8649735. No run gave a wrong byte, or a read after a Remove, a Clear or a greatest age.

## Two bounds that the changes broke

**Erasure.** A relay's copy now stays for up to 15 s after its last reader, and its memory is wiped within another 10 s. So a restore that
goes on for over 5 s after a Remove can break the 30 s. Twenty nodes at 3 MiB/s each read a prompt of 24 MiB, which was cleared or removed
1.5 s later. The restores ended 11 to 15 s after that.

| Bytes last seen in a node's memory | Before | After |
|---|---|---|
| After a Clear | 20 s | 36 s |
| After a Remove | 23 s | 31 s |

[erasure.md](../docs/erasure.md) now counts the 30 s from the end of such a restore. By that rule the latest sighting was at 25 s.

**A dead writer's space (promise 8).** With 500 callers, a node whose memory is ample asks for a verdict every 2 s. A question that is lost with
its leader therefore costs 2 s. A writer was killed after its bytes were sealed, and leaders were paused just before the node asked.

| Space held for, at most | Before | After |
|---|---|---|
| No failover, 9 rounds | not run | 2.7 s |
| One failover, 16 rounds | not run | 4.9 s |
| Two failovers 2 s apart, 6 rounds | under 2.9 s | 6.9 s, and over 5 s in three rounds |

**That was mended before the release.** A node with an open question now asks at the usual pace for 2 s after any leader has changed. The same six rounds then took 2.7 to 4.6 s.

Nobody waits for that space, since a waiting writer ends the node's patience.

## A cost

Copies that stay longer displace more. Sixteen full nodes of 128 MiB, at 16 MiB/s, had eight crowds in a row, each for another prompt of 24 MiB.
Memory this small beside the prompts overstates the effect.

| Two runs each | Before | After |
|---|---|---|
| Objects left | 461 of 723, 480 of 725 | 389 of 735, 429 of 727 |
| Most copies on one node | 24 and 24 MiB | 38 and 35 MiB |

## What held

| Attack | Result |
|---|---|
| Remove, Clear and age, during and after ten crowds. Five had two parities, a quota and a killed leader | 200 whole restores, and 400 later ones that found nothing. Bytes last seen at 25 s |
| Near hits and unpacking from six threads, with cancels, timeouts, dropped calls and closed clients | 18,242 restores and 92 forks. No buffer was written after its call |
| Publishes from scattered, unaligned buffers that were overwritten as each call ended | 1,843, of which 1,021 were cut short. Every object that could be read was right |
| A group's keeper closed or forked while it made huge pages | 300 closes and 60 forks. No crash, and no thread left |
| A starting node with three pools' images, whose choice changed twice or changed back; five rounds with an SSD | 9 rounds, of which 4 were stopped and 1 killed midway. Only the kill lost objects: the image that was loaded |
| Metadata servers on one or two cores each, paused or killed under lookups | 16 rounds. Losing one delayed calls by up to 0.38 s (before: 0.39), and two by 0.74 s (before: 0.76), including etcd's write |
| Crowds with two parities, whose relays and holders were killed or paused | 384 whole restores, the longest in 2.6 s |
| Two recorded histories under faults, checked against the promises | 174,669 calls and 23 faults. No violation |
| The fault suite's `harsh` campaign, seed 799562018 | 28,265 calls. No violation |

That campaign ran twice on the same seed. The first run ended in failure, but its folder, with its pool and its log, was deleted from outside
while it ran. That is the likely cause, and it cannot be shown.

## The tests that changed

- `CopiesAreForgottenWhenDemandEnds…` became weaker. It now waits until the leader forgets the whole object, so it passed with idle copies kept for
  an hour, as did the other 23 tests of fan-out in that file. `IdleCopiesAreForgottenThoughTheirObjectIsStillRead` is new, and fails then.
- The test of overlapping buffers had 301 pieces, and Boost sorts by radix only from 1,000. A new one has 3,000 and 50,000.
- `SlowConnectionsOfThePast…` was written and dropped in these changes. That was right: its queue reaches 11.3 ms with the new window and without it.
- `test_vllm_models.py` and `test_vllm_ranks.py` still ask for exact counts, from the block size that vLLM reports. They were read, and not run.
- The crowd benchmark waits 30 s for space, not 15 s. That is how long it measures, and no test judges the figure.

## Not checked

Sanitizers; TLS; a graceful stop or a full node among 500 callers; and the fetcher's window on real links. By the code, that window is
unchanged while ranges are under 2 MiB, which is below 16 Gbit/s.
