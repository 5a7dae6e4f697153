# A node that restarted in mid-drain was taken for empty, and removed objects came back

**How it showed.** A node restarted during its drain, and died again before it had read its SSD. With etcd down, 40 of 40 Removes were confirmed. After a power cut all 40 were read again.

**Found by** a tester of the operator's tools.

**Cause.** A node's first heartbeats count no replicas. [The fix for half-drained nodes](half-drained-counts-as-empty.md) believed them.

**Fix.** A count of zero is believed only once that life of the node has been attached to every shard, by when it has read its drives.

**Test.** `tests/bugs/restarted_drain_counts_as_empty.py`, and `ADrainCountsAsFinishedOnlyOnTheWordOfTheNodeOrOfOneThatHeardIt`.

**Cost.** None.
