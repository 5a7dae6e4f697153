# A stop hook took a silent server for the end of the pool

**How it showed.** With etcd down, another metadata server was paused for 14 s. The hook of the one that was to stop gave up, the other woke, and the stop
halted the pool until etcd was back.

**Found by** a tester of [the fix before it](stop-hook-gives-up.md).

**Cause.** The hook went on waiting only while each survey showed a pool that served. A pause of any metadata server, its own too, or of all the nodes, looks the same
in one survey as a pool that is being taken down.

**Fix.** `launch/halt_watch.h` remembers from one survey to the next, and ends the long wait only on evidence: etcd is back; or the shards have stalled since a
metadata server exited; or every node that had answered has exited or announced its stop. A server has exited if its address refuses connections.
So `helm uninstall` still ends when the nodes have stopped, even though the servers' names are gone by then.

The chart's hook was also skipped altogether by an image of release 0.2.0, which does not know `--wait-for-etcd`. It now asks again without that flag.

**What stays at a minute.** Every other no. Release 0.2.0 promised that a pod waits up to a minute, and a supervisor lets no server refuse. So the longer wait is kept
for the one case in which a single stop halts a pool that has lost no server of its own. To wait as long on every no would hold each pod of an uninstall
for an hour, since the second to stop always gets a no.

**Test.** `tests/bugs/stop_hook_after_blip.py`, `test_the_wait_for_etcd_outlasts_a_silence_but_not_the_nodes` and `tests/upgrade/test_stop_hook.py`.

**Cost.** With etcd down, a machine that loses power is as silent as a pause. A stop hook then waits until etcd is back, or for its hour, though the pool has halted already.

**Later.** [`kvtarn close`](../closing-a-pool.md) replaced the watch, and `--wait-for-etcd` with it.
