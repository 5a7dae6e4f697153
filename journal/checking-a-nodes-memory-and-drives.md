# An outside check of near copies' memory, drains and wiping

Before 0.6.0, on real processes, by somebody who had written none of it. Every restore's bytes were compared. One loss was found, and [fixed](bugs/near-copies-evict-beside-room.md).

| The promise | What was done | Result |
|---|---|---|
| A roll, a drain and a repair lose nothing beside near copies | Five pools of seven nodes, with and without SSDs, two of them full. In each, four nodes restarted, two were drained, a leader and two nodes were killed. Near copies had up to seven eighths of the memory. About 18,000 restores. | None failed or was wrong. The pools with room lost nothing, and the full ones nothing that was in use. |
| A drain outlasts its leader and its node | Four pools under load, one of them full. The leader was killed at a fifth of the drain, and the node killed or stopped at two fifths. Afterwards it and one more node were killed. 2,113 restores. | The same. `--within 1s` ended in 0.98 s. |
| A node keeps within `--memory`, 3% and 128 MiB | 512 MiB, 20 tokens, half of their clients paused, and a Put of 250 MiB | At most 604 MiB, regions included. Nothing was evicted. |
| A pool without SSDs loses at most a point of hits | `bench replay --workload chat`, six nodes of 64 MB, once each | 44.6% with near copies, and 44.2% without |
| Wiping takes no live byte | Two drives each on ext4, XFS, btrfs and tmpfs, with 1,800 live objects between cleared ones, and two kills as wiping began. The 14 stored pools of `tests/formats`, read again after their wipe. | Nothing was lost or damaged. Cleared bytes were gone in 11 to 13 s. |
| The same on a full file system | A Clear after another program had filled it | Nothing was lost to the wipe. On btrfs the cleared bytes stayed, while `ssd_unwiped_bytes` was zero. [The manual](../docs/erasure.md) now says so. |

Two lesser things stay. A client that is paused when its node is killed keeps that node's region in memory until it resumes. And `kvtarn depart`, whose drain ends when the node starts again, does not see that: it waits a minute and exits with 3.

Not checked here: quotas and wishes to keep beside near copies, the alerts, the growth of a pool, and the clients' protocol number.
