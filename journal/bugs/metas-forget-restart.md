# A quick restart of all the metadata servers forgot that a rack was restarting

**How it showed.** A tester of the operator's tools stopped a rack, and restarted the three metadata servers within half a second, each at the gate's yes. The rack was repaired, which cost a full pool 20% of its objects.

**The cause.** A new server dropped the others' reports of a restarting node until it led a shard. The gate let those others go as soon as it was a backup.

**The fix.** It keeps the report from the first time that it hears it. Reports come with every heartbeat's interval, and [a yes now waits for a heartbeat](gate-at-once.md), so the last server that knew has told the first
that restarted before it may go. Putting the wait in the shards' logs would be surer, but release 0.2.0 could not read those.

**The test.** `tests/bugs/metas_forget_restart.py`.

**The cost.** None.
