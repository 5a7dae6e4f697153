# A sole metadata server polls without rest once etcd and all its nodes are gone

**Still open. Found** once, as [1.3 cores for an hour](open-after-0-4.md), and repeated by a review of the records.

**How it showed.** A pool had one metadata server and three nodes. etcd and the nodes were killed. Two minutes later, about when the nodes are given up, the server went from 2% of a core to 14%, and stayed there.
Five of eleven pools without etcd did that within three minutes, and neither of two with etcd. Its memory did not grow.

**Cause.** Not found. The profile is of many short turns, so some deadline stays in the past. One suspect is `Leader::ChoresDue`, which says "now" even for a sweep that `Walk` may not begin.

No fix has been tried. **Test.** None, since it takes over two minutes to show.
