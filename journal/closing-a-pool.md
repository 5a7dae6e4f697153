# Taking a pool down is an explicit act

**The problem.** A stop hook gave up after a minute of no, and the server was then stopped against the gate's answer (`tests/bugs/stop_hook_overrides_no.py`). It had to,
since it could not tell a careless restart from an uninstall, in which the second server always gets a no. `launch/halt_watch` guessed the difference for one case, the loss of etcd, in 153 lines.

**The decision.** `kvtarn close` makes the gate say yes to everybody. A hook then waits up to an hour for every no, and the watch is gone. It shipped.

| Question | Choice | What lost |
|---|---|---|
| Where is it kept? | In each metadata server's memory | In etcd, it could not be set while etcd is down, which is when hooks wait. It would also outlive the pool's next start, and leave the gate open. |
| What if the servers differ? | Closed only if all that answer say so | With "any", one server that missed a cancellation would keep the gate open. |
| What if one server starts? | All forget the order | If only the newcomer lacks it, [its loss closes the pool again](operators-check.md). |
| What if no metadata server answers? | The hook waits a minute, as before | In an uninstall the metadata servers may go first, and take the word with them. Nothing can be read then anyway. |
| What of a node that the pool has lost already? | A minute, as before | Two nodes that hang, or that crash under systemd, would each wait an hour for the other. |
| Which image closes the pool for an upgrade? | The one that the metadata servers run, by Helm's `lookup` | The new one may speak another protocol. No real Helm has run that lookup. |
| Does `kvtarn down` close? | No | Its pools have no hooks, and it kills the servers that would remember. |

The chart's janitor had counted on its node's stopping within 70 s. It now waits while that node answers and no other janitor has come.

**What stays.** After the hour the server is stopped, since a supervisor takes no refusal. A longer limit is also how long a hung server's pod lingers.

**The cost.** Whoever stops a whole pool without closing it waits: an hour, or the 30 minutes after which systemd forces a shutdown. `--wait-for-etcd` is gone, so a hook that was copied must be changed.

**Tests.** `tests/cluster/test_stop_hook.py`, and the deletion in `tests/deploy/test_chart_pool.py`.
