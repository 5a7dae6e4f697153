# Hints from callers

**Problem.** A router could not ask what is cached without leasing it, and the SSD's read began only with the restore.

## Prefetch is a promotion

| Design | |
|---|---|
| Read into the drive's buffers | It writes nothing, but they hold 64 MiB for a second. Not built. |
| The client tells the nodes | A router would need a connection to every node. Not built. |
| **The leader passes it on, and the node promotes** | It reuses the promoter's limits. In a full memory it costs one demotion for each promotion. |

`./dev measure ssd prefetch` restores 256 MiB from five nodes, and the ways take turns. **These figures are rough.** They are of the `check` build, on five cores of a
machine whose load average was about 70. Neither the drive nor the link was capped, so the aim of 1.1 times, with drives a quarter as fast as the link, is not yet shown.

| | Wait in each round, ms |
|---|---|
| From memory | 80, 153, 80, 45 |
| From SSD | 128, 152, 75, 124 |
| After a prefetch has ended | 75, 73, 53 |
| From SSD, 30 ms after a lookup that reads ahead | 144, 144, 132 |

**The fourth prefetch never ended,** and stopped the run. The cause was not found. A hint is sent once, a node asks for its promotion once, and an overwhelmed
server drops both, which is likely on so busy a machine.

The guess was that every engine's lookup should read ahead. With 30 ms of notice no gain showed, probably because the demotions share the drive with the restore.
So it is an option, and the adapters leave it off.

## A wish lies in the shard's log

Nothing let a caller save a prompt from traffic that nobody reads. These choices were reasoned, and not measured.

| Design | |
|---|---|
| A long lease | A lease is a promise, so it could make a Put fail. It also stops demotion. |
| A pin on each node | It could outlive a rebuild, but it changes what nodes store, and every repair must carry it. |
| A time in each record | The 128 bytes of a record are full, and few objects are kept. |
| **A table beside the records** | A lookup never reads it. A node learns of a wish when its proposal is declined. |

A leader cannot know that a Put needs a kept object's space, so the node decides. It counts only the time in which wishes are what it hears.
A plain limit on a writer's wait would evict kept objects in every failover.
