# A node whose drain had only begun was taken for empty, and removed objects came back

**How it showed.** A node died early in its drain, and a metadata server restarted. With etcd down, that server confirmed Removes which the node had missed, and after a power cut
the objects were read again. So it was if the drained node's drive had failed, and worked again later: 40 of 60 came back.

**Found by** a tester of the operator's tools.

**Cause.** "Drained until it was empty" was worked out as "draining, and no replicas are counted". A server that has never heard the node counts none, and learns from etcd only that a drain began.
A node's own count leaves out a failed drive.

**Fix.** `Node::emptied` is set only by a heartbeat with no replicas and no failed drive, or by a server that heard one. Removes, the memory of Removes, and the wait for restarts all went by it. That left
[one hole](restarted-drain-counts-as-empty.md), and made [a new bug](drained-bad-ssd-ends-wait.md), both since fixed.

**Tests.** `tests/bugs/half_drained_counts_as_empty.py`, also with `ssd`, and `ADrainCountsAsFinishedOnlyOnTheWordOfTheNodeOrOfOneThatHeardIt`.

**Cost.** After all metadata servers have restarted together, a node that was drained and stopped, but not retired, counts as away for an hour. Removes then need etcd.
