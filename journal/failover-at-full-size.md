# A leader's death at the brief's size

**The question.** With 30 million objects, 200,000 leases, 120,000 reads and 15,000 Puts a second, does any call fail when a metadata server is killed? If so, do the servers or the benchmark's stand-ins give way?
It takes 32 cores that do nothing else.

**Both gave way. Puts no longer time out at 3 million objects, but they still wait for up to 4 s, and the bar is 1 s.**

## What gives way

These runs were on a rented machine of 32 slow cores, whose host took a fifth of their time. A build had timers round each part of a turn. Each figure is one run.

- **A server's own thread is full before any kill:** 97% with three servers. Half of that is one of the four lanes, and the rest is taking frames and sending. The profile is flat.
- **New Puts get what is left.** None is begun while the nodes' frames are behind, so any shortage is theirs alone.
- **The nodes' frames fed themselves.** Once they were a second behind, a server took 70,000 of them a second in place of 12,000, and began no Put for 20 s.
  Most were the stand-ins' tests of leases, each in a frame of its own and repeated after 0.1 s, as no real node with room does. But a real node whose writers wait repeated its evictions every 0.1 s for ever, and so it did its reports of sealed copies.
- The return of the killed server is as hard as its death. Snapshots, handovers and a new map for every node take a tenth of the others' time, for 12 to 25 s.

| Two servers under the full load | Puts a second, of 15,000 | Lookup p99, ms | Promotions a second |
|---|--:|--:|--:|
| Four lanes | 11,570 | 272 | 3,000 |
| Eight lanes, and no caller on the server's own thread | 15,260 | 38 | 19,000 |
| That, with a third socket thread, longer slices and mimalloc | 15,010 | 67 | 30,000 |

## What changed

- A server has up to eight lanes.
- A node's repeats to one leader back off, as a client's do.
- The stand-ins test leases with their heartbeats. A second reader agreed that the old way was unreal. A test that a failover loses is now repeated only after its lease, which concerns about a tenth of those in the dead leader's shards.

## Result

`kvtarn bench meta --plain-keys --seconds=3 --nodes=1800 --objects=3000000 --fault=kill --fault=kill`, alternately, on 32 idle cores. The stand-ins differ too, so this is not the servers' gain alone.

| | Puts that timed out, in six kills | Longest Put, s | Engines' lookups that timed out | Recovered in, s | Cores a server |
|---|---|---|--:|---|--:|
| 2e3d0e6f | 820, 7,105, 0, 11, 0, 289 | 3.4 to over 5 | 1 | 12 to 22 | 3.1 |
| e3db438a | None | 1.3, 0.9, 2.5, 1.8, 3.8, 3.9 | 2 | 13 to 15 | 3.5 |

No object was lost, and no lease broken. The steady p99s did not change.

## What stands in the way

Taking frames, the log and sending are still one thread's work, and a claim that is shed backs off. Not tried: letting shed claims go first, one map for each node in place of three, and lanes that wake each other.
A rebuild still has no bound. [The guide](../docs/operations.md#sizing) asks for seven servers at this load.
