# While one unit's stop hook waited, systemd did not restart the machine's other servers

**Found by** a tester of [the fix of the stop hooks](stop-hooks-had-no-token.md), which caused it. A node's hook waited for the gate, and the machine's metadata server crashed.
Its restart stayed queued, and 30 of 30 objects could not be read.

**Cause.** Between two ordered units, systemd runs a stop before a start, whichever way they are ordered. The node was ordered after the metadata server and etcd, and the metadata server
after etcd. A stop lasts as long as its hook, up to an hour.

**Fix.** systemd orders only the jobs of direct neighbours. So `kvtarn-after@.target` now stands between each pair. It has a job only at a boot or a shutdown, and passes the order on only then.

| Option | Why not |
|---|---|
| No order | At a power-off, the metadata server and etcd would stop during the drain that needs them. |
| A unit of its own for `depart` | The gate's hook needs the order too, and the drop-in for `DEPARTURE_TIME` would move. |

**Tests.** In `tests/install/test_systemd.py`: `test_a_hook_that_waits_holds_up_no_other_servers_restart`, and the order of stops in `test_a_machine_that_powers_off_is_drained_first`.

**Cost.** One more unit file. One `systemctl stop` that names several units stops them side by side.
