# The gate took nodes of release 0.2.0 at their word

**How it showed.** A tester of the restart gate's fixes ran `gate_at_once` and `gate_hung_ssd idle` with new metadata servers and nodes of 0.2.0, as in every upgrade. The gate said yes just after a node was cut off, and while a node's idle SSD hung.

**The cause.** The gate knew a new heartbeat by the node's stamp, and old nodes send none. They also ignore the request to read from their drives.

**The fix.** A metadata server counts each node's heartbeats itself, and reports that. The hung SSD is **still open**: only the node can probe its drives, and to refuse old nodes would stop every upgrade.

**The tests.** `tests/upgrade/test_gate_old_nodes.py`, of which the SSD's is expected to fail.

**The cost.** A yes waits for a heartbeat of old nodes too; not measured.
