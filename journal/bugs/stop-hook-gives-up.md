# A stop hook gave up while etcd was down, and so stopped the pool

**How it showed.** The hooks of the chart and the units waited a minute for the restart gate, and then let the server be stopped. With etcd down no shard can fail over,
so stopping one metadata server stopped the whole pool. It was a known issue.

**The cause.** One limit served two cases. A pool that is being taken down on purpose never gets a yes, so the wait must end. But a pool that is still in use needs it to go on.

**The fix.** The two are told apart. With `--wait-for-etcd 1h`, the hook goes on waiting while the metadata server holds shards, another is up, none of the others can
write to etcd, some shard serves, and some node is up. Ten seconds after any of that has ceased, it is back to the minute. So `helm uninstall` ends once the nodes have stopped.
The metadata servers' grace period and `TimeoutStopSec` are raised to match.

**What no hook can do.** Neither supervisor lets a server refuse, so some limit remains. It could be longer than an hour. But Kubernetes has one limit for the hook and for the
stop, so it is also how long the deleted pod of a hung server lingers. The liveness probe has its own, and the unit kills a hung server after 90 s as before.
Every other no still ends after a minute: a stop against it cannot be told from the second step of taking a pool down.

**The tests.** `tests/bugs/stop_hook_gives_up.py`, and `test_the_wait_for_etcd_lasts_only_while_a_serving_pool_is_at_stake`.

**The cost.** Whoever stops etcd first, and then one metadata server while the nodes run, waits up to an hour. And the lingering pod above.

**Later.** A tester of this fix paused another metadata server, and the hook gave up. [That has its own entry](stop-hook-after-blip.md).
