# A node that is slow, but not dead

*How a client leaves a slow node has since been replaced by [one order for the link](one-order.md), and the evidence for a mark by [two witnesses](wide-fan-out.md#the-design).*

## The problem, and how we knew

Of all the faults in the replay, a slowed node cost most: twice the hits that a killed one did. A dead node is out of every answer
within 1.5 s. A slow one goes on sending punctual heartbeats, and keeps its full share of Puts and of reads. Prompts are striped over
all nodes, so in a small pool nearly every long restore waits for it.

Each client did avoid a node for 1.5 s after moving a stream away from it. But it had to suffer first, every time, and with one
replica there is nowhere to move. Among 1,800 clients, one rarely meets the same node twice in that time.

So we capped one node of eight, as if its link had come up at the wrong speed:

```sh
kvtarn up --dir pool --nodes 7 --memory 2GB --detach
kvtarn node --address ADDRESS --name odd --listen 127.0.0.1:17991 --memory 2GB --max-rate 600MB &
kvtarn bench replay --dir pool --seconds 16 --seed 211 --replicas 1
```

With one replica, that one link took the whole pool down: the p99 was infinite in every run.

## Who can tell?

| Observer | Why not, or why |
|---|---|
| The node, by its link's speed, which it already reports | Not built. It cannot tell its own slowness from a slow or paused client's, and that figure is the best of late. |
| Each client for itself | What we had. |
| Clients, telling the key's leader (`b8b6efe`) | Each of three servers got a third of the evidence. At 20 restores a second, marks came late and lapsed again. |
| Clients, telling every server (`99137fb`) | Three times the evidence, but with two replicas one mark came and lapsed, and 52 Puts were refused: readers had left the node, so nobody reported it. |
| **Writers too (`98b3745`), and again for as long as a transfer lags (`3f5aa2c`)** | Chosen. Without the repeats, the slower a node is the fewer transfers it finishes, and the less it is reported. |

A client compares a transfer with its own usual pace, so a client that is slow everywhere accuses nobody. A server compares a node's
reports with the other nodes', allowing for its size, so a burst that slows everything marks nobody.

## What a mark does

The node is ranked last for readers and gets no new Puts. We expected that to be all, and with one replica it left the p99 at a
second. **A node that is given nothing evicts nothing,** so the popular prompts that it held stayed there for good. Now a lookup that
must send a reader there also starts a copy to another node. Those copies do not queue, since they would delay real repairs.

An avoided node makes no news, so a mark lapses, after 4 s, then 16, then 64. At most one node in eight has one. A fault run then
showed a node that had recovered holding the only mark while another crawled; a quiet node now gives its mark up (`05b296d`).

## Results

Mixed traffic at 100 Gbit/s for 16 s, on 32-core AMD EPYC virtual machines, old and new code taking turns. Seeds 201 to 203 ran
on `98b3745`, and 211 to 213 on `3f5aa2c`. No run read a wrong byte.

| One node capped at 4.8 Gbit/s | Seed | p99 before, ms | After | Failed restores or refused Puts | After | Hit rate against an ideal LRU | After |
|---|---|---|---|---|---|---|---|
| One replica | 201 | infinite | 81 | 68 | 0 | -16.1 | -3.9 |
| | 202 | infinite | 76 | 41 | 0 | -9.3 | -3.1 |
| | 203 | infinite | 107 | 20 | 0 | -5.7 | -4.4 |
| | 211 | infinite | 78 | 73 | 0 | -6.6 | -3.9 |
| | 213 | infinite | 204 | 58 | 0 | -13.1 | -3.8 |
| Two | 201 | 81 | 39 | 1,129 | 0 | -13.3 | -10.2 |
| | 202 | 86 | 59 | 798 | 0 | -15.7 | -9.4 |
| | 203 | 74 | 37 | 962 | 0 | -14.0 | -7.3 |
| | 212 | 74 | 47 | 632 | 4 | -12.9 | -7.7 |

The ideal LRU keeps all eight nodes, so the hit rate cannot return to normal: a mark costs that node's space. The p99 leaves out the
warm-up, in which the first mark falls. Until then, and again when a mark lapses, restores still wait: up to 0.9 s in these runs.

**In a healthy pool** no node was marked in nine such runs, with 2 to 220 reports each. But p99 was higher in six of them, by up to
half. One of those had a starved host, and four had [smaller pipes](moving-bytes.md#wrong-guesses-and-what-was-not-tried), which were
taken out again. So we compared `44feee3` with the finished `1ad15e4`, on quiet machines. Again no node was marked.

| p99, ms | chat, seed 211 | agent, 212 | shared, 213 | Seven eighths on SSD, 20 Gbit/s, seeds 7311 to 7313 |
|---|---|---|---|---|
| Before | 116 | 142 | 78 | 674, 767, 661 |
| After | 129 | 126 | 68 | 626, 689, 626 |

## A wrong turn

A plain mean of a client's pace is dragged up by the slow node itself: among four nodes, none could ever be four times slower than
that. A geometric mean is not. It is also lower, so more streams were moved in a healthy pool, and we took it out (`7bbe298`). It came
back with a factor of five, not four.

## Left undone

A slow SSD is not reported, since reads from disk are always slow beside memory. All of this was timed on one machine, with a cap in
the node's own code; real links were capped only in the [check of the promises](promises-check-0.1.md).
