# 1,808 nodes on nineteen machines

*These runs were of work that was [never released](set-aside.md). [Later runs](sixteen-racks-again.md) repeat them.*

## The question that one machine leaves open

Do 900 readers, over real queues and cold connections, end near a lone reader's time, while the metadata machines' packet load causes no false failover?

On 32 cores, the last of 900 readers on 200 servers [waited 2.6 to 3.0 times as long as a lone one](relays-as-sources.md#on-200-servers-it-is-slower). The cores were full at the peak,
so that run cannot tell the design's delay from the machine's. Its trees are four levels deep, where 1,800 nodes need six. And its metadata servers have no network device of their own, though
[packet load once made them fail over](scaling.md).

The smallest cluster that can answer has three machines for metadata, and sixteen of eight cores with 113 nodes each. That gives a reader four times the processor that it had.

[The run was later repeated.](sixteen-racks-again.md)

## The answer is no, twice

The last reader waited over 3.5 times as long as a lone one in every crowd. No crowd caused a failover, but the main job did, and the pool collapsed under it.

[The schedule](../bench/machines/README.md) ran on 19 virtual machines with eight AMD EPYC cores each, 3 ms apart. **Their traffic went through tunnels on their own cores.** We had counted on 1.4 Gbit/s for a rack. It carried about 1,
and took 70% of its cores for 0.5. So we slowed the links from the 100 Mbit/s of the standard crowd, and gave them jumbo frames. The pool's fixed times were not stretched to match. [These are the reports.](results/sixteen-racks/)

## Crowds

900 readers came within a second, with the pool's own token. There was no other load. Each crowd had new keys, and so other holders and trees. No byte was wrong.

| Commit | Link, Mbit/s | Queue, MB | Chunks of 1.1 MB | Lone reader, s | Median, times that | Last | Timed out | Cores of the busiest rack |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 3128846 | 25 | 1 | 4 | 1.42 | 2.7 | 3.7 | 0 | 60% |
| 3128846 | 10 | 1 | 4 | 3.55 | 2.3 | 3.9 | 0 | 50% |
| 3128846 | 25 | 1 | 16 | 5.66 | 2.8 | 3.8 | 0 | 65% |
| c9c4125 | 10 | 0.2 | 16 | 14.3 | 2.9 | over 3.5 | **13** | 65% |
| c9c4125 | 10 | 0.2 | 16 | | over 3.5 | over 3.5 | **767** | 62% |
| c9c4125 | 10 | 0.2 | 16 | | 3.1 | over 3.5 | **11** | 54% |

The timeout of the last three was 50 s. In the last two the schedule ended the first reader's program before it had written its record. So they count 899 readers, from the other records, against the lone reader above them.
7bf192d was rehearsed, but there was no time to run it here.

At 25 Mbit/s the tunnels explain about twice a lone reader's wait. They do not explain the rest: the long prompt's last 9 s passed on a nearly idle network. At 10 Mbit/s, five readers' links had each received about 1.6 prompts, with 0.2% of their rack's packets lost.
So pieces are fetched twice. One machine shows it too:

```sh
kvtarn bench fanout --link 0.01 --nodes 150 --readers 75 --chunks 16 --chunk-bytes 1100000 --timeout 70s
```

We suspect two fixed times. A relay drops a copy that has been unread for 3 s, and a leader forgets a crowd after 10 s. These trials shared four full cores with compilers, so they prove neither, and we changed neither.

| | Last over lone | Most prompts that a link received | Relays given up |
|---|--:|--:|--:|
| c9c4125, twice | 2.51, 2.77 | 2.06, 2.44 | 56, 41 |
| Copies stay for 30 s | 2.12 | 1.91 | 44 |
| A crowd lasts a minute, twice | 3.29, 2.53 | 2.56, 2.14 | 76, 43 |
| Both | 1.77 | 1.36 | 0 |

At 3128846, sound nodes logged that they were stuck, up to 511 times in a run. With [more patient trials](swamped-links.md), no crowd caused that.

On one machine, a narrow token slowed 24 readers from 1.68 and 1.84 times a lone one to 2.39 and 2.84. Its copies get a 32nd of a node's memory. With room there for the whole prompt, both runs had 1.55.

## 900 writers

Each of the 16 keys had one winner, and all 900 read its bytes back. They waited 7.2 s at 25 Mbit/s, which is the time of one prompt and its parity. The report's `times_winners_bytes` is 66. It also counts
the relays' copies for 900 reads of a chunk, which would be 45 of that at the least, so it says nothing about the writers here.

## The main job

Links had 5 Mbit/s, the load was 50%, and the timeout 40 s. Each column is one run of 90 s. Neither is valid.

| | kvtarn, c9c4125 | Plain sockets |
|---|--:|--:|
| Racks that reported in time | 15 | 13 |
| Restores that failed | **76%** | **21%** |
| Puts refused | **94%** | 2% |
| Hit rate (ideal 61%) | **0.2%** | 59% |
| Wrong chunks | 0 | 3 |
| Cores of the busiest rack | 84% | 59% |

Plain sockets failed too, so this network could not carry the load in time. But they went on serving, and the pool did not:

1. Round trips rose to between 100 and 500 ms. Callers took that for a partition, and turned to another metadata server about 80,000 times.
2. A metadata machine's packets rose from 12,000 a second to a peak of 101,000. Crowds had caused 29,000 at most.
3. After 17 s **a sound server lost its 21 shards,** by the rule for round trips that stay long.
4. A detour takes three descriptors, and all three servers reached these machines' limit of 20,000. They hung up on callers, and each gave up on sound nodes over 200 times. The systemd units allow a million, and that was not tried.

Callers also logged 1,985 refusals of a login as "passed on". [That came of the lack of descriptors.](bugs/honest-login-called-passed-on.md) The pool mended itself once the load had stopped.

The plain sockets' wrong chunks are the harness's. It reused a connection after a failed transfer. It no longer does, but we have not shown that this was the cause.

## The loss of a metadata machine, and then of a rack

This had the same load, and collapsed in the same way: 70% of the restores failed. A sound server was deposed again, for 328 ms of silence, before the first fault. The machine that was really lost was taken for dead after 0.33 s.

[The checker failed the run](results/sixteen-racks/check.txt), with 130 objections to 2,177 calls. 66 reads of saved keys failed, 64 of them by running out of time, and 51 replicas were given up on nodes that had no fault.
Leaders logged 15 of the recorded keys as lost. They were of four objects, and none was a single copy. Each had a replica in the lost rack, and another on a sound node that had been given up.
Eight machines had a program that failed or outlasted its step. The other five are of coverage: the pool never filled, and the audit was ended early. It found no wrong byte, second winner or removed key that returned.

## What is measured, and what is not

Measured: 1,808 nodes join within 30 s, and neither 900 readers nor 900 writers depose a metadata server. Extrapolated: on fast links a crowd ends long before 3 s, so its duplicate fetches should vanish.
**Nothing here shows that 1,800 servers can carry the main job.** That needs machines whose network does not take their cores.

## Mistakes in the rig

- A rack's own callers first arrived under the address that their node also had, and were rightly refused.
- The trace was scaled twice.
- The first run of plain sockets was ended before its backlog had drained, and left no record. Its namespaces outlived it, and kept two later pools from starting.
- We should have measured a rack's tunnel before choosing the number of machines.
