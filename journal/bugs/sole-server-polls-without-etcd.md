# A sole metadata server polls without rest once etcd and all its nodes are gone

**Still open. Found** once, as [1.3 cores for an hour](open-after-0-4.md), and repeated by a review of the records.

**How it showed.** A pool had one metadata server and three nodes. etcd and the nodes were killed. Two minutes later, about when the nodes are given up, the server went from 2% of a core to 14%, and stayed there.
Five of eleven pools without etcd did that within three minutes. The others had had a node stopped by SIGTERM or restarted just before, as had four of the five. Two pools with etcd running did not. Its memory did not grow.

**Cause,** by reading and not proved. `Leader::ChoresDue` says "now" while a sweep has work, even if `Walk` may not do it because the log is stalled.

No fix has been tried. **Test.** None, since it takes over two minutes to show.
