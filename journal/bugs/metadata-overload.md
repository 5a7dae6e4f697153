# Metadata servers that fell behind did not recover

**How it showed.** At 120,000 reads and 15,000 Puts a second, three servers that once fell behind stayed there after the load had ended. Shards
lacked their copies, memory grew, and healthy nodes were called absent or gone. It shows on four cores too, with 600 nodes, 30% of that load,
and the three servers on one core: nodes were called absent 1,908 times, and shards lost every copy and were rebuilt.

**Found by** the outside review of 3cd7f4d.

**Causes.** Only lookups and new Puts were ever shed. The rest waited, and each of these turned waiting into more work.

| Cause | Fix |
|---|---|
| A node's silence was counted while its heartbeats stood in the server's queue. | The shell tells the logic how long the nodes' frames have waited (`Actor::HasUnread`), and that much of a silence does not count. |
| FREEs and requests for inventories were repeated while their answers stood there too. Each late inventory also gave its turn to one more node. | Those timers run on the same clock, `SharedState::heard_until`. |
| Each leader could repeat 64 FREEs in a turn, while the answers got 0.3 ms of it. | All of a server's leaders share 256, and the nodes' queues get 0.8 ms once they are 25 ms behind. |
| Nodes repeat their proposals and questions, and every repeat was served. | They are cut from a frame that has waited too long, unparsed. The first frame of each turn stays whole. |
| A new Put was begun in every turn, however far behind its evictions were. | None is while heartbeats wait for over 50 ms. |
| In a turn a server could add more to its logs than a backup took in one: 64 KiB, or 0.8 ms. So the servers dropped each other as backups. | A server's connection is read 1 MiB at a time, and a backlog of its frames gets up to 25 ms of a turn. |
| A restarted server's connections came after the crowd's, and so shared their busy threads. | A server says what it is in its `Hello`, and stays on the deciding thread. |

They were mended in two steps, and not measured one by one. The first five ended the false absences, but the servers still dropped each other, and
were not in sync 40 s after the load.

**Tests.** With a server whose time is limited: `InboxTest.AServerThatIsBehind*`, and `ActorLoop.TakesSeveral*` and `SaysHowLong*`. For the clock:
`LeaderTest.AServerThatIsBehind*` and `AFreeIsNotRepeatedWhile*`. On real processes, by hand: `tests/bugs/metadata_overload.py`, also with `small`.
At full size it passed 3 runs of 3 at 534f031: the servers were in sync 17, 13 and 31 s after the load had ended, and no node was called absent. Each run had one kill,
since they did not get back in sync under the load. The simulator's servers still take no time.

**Cost.** A server that is behind notices a dead node later by that much, and a Remove waits for such a node as much longer. Puts and evictions are
shed sooner. While a backup catches up, a lookup can wait 25 ms for a turn. `Hello` has one more field. The servers carry no more than before: in the
small case they answer about a fifth of the lookups while the load lasts.
