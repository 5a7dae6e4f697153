# The gate took nodes of release 0.2.0 at their word

**How it showed.** A tester of the restart gate's fixes ran `gate_at_once` and `gate_hung_ssd idle` with new metadata servers and nodes of 0.2.0, as in every upgrade. The gate said yes just after a node was cut off, and while a node's idle SSD hung.

**The cause.** The gate knew a new heartbeat by the node's stamp, and old nodes send none. They also ignore the request to read from their drives.

**The fix.** A metadata server counts each node's heartbeats itself, and reports that.

For the SSD: an old node does obey a leader's RECHECK, which reads the replica from its drive, and answers it. So the gate's question makes each metadata
server recheck some replicas on every old node, in a numbered round. A node is in doubt until it has answered a round that began after the question.

An old node does not say how many drives it has, but it picks one by the key's remainder. So the replicas are chosen to cover every remainder for one to
eight drives. They come from at most 32,768 rows of the index for each server, so a drive that holds almost nothing of a large pool may be missed. Metadata
servers of 0.2.0 do none of this, which is one more reason to upgrade them first.

**The tests.** `tests/upgrade/test_gate_old_nodes.py`, for both, and for a yes while every SSD answers.

**The cost.** A yes waits for a heartbeat of old nodes too; not measured. For each yes, every old node reads about a dozen replicas for each metadata server. The gate sets `probe` for nodes too, so each server also calls
etcd once. A metadata server's status has the counter `drive_probe_rounds`, and gives `drives_probing` for old nodes. No message has a new field.
