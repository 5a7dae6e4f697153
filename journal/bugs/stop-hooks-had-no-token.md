# Under systemd, no stop hook could read the token

**Found by** a check against outside sources. Servers stopped against the gate's no, so that 30 of 30 objects missed. A power-off drained nothing, and lost 18 of 30 single copies.

**Cause.** systemd hides a sandboxed unit's credentials from `ExecStop=`, and a hook's failure is ignored. The one test under systemd asserted nothing about the hooks. It could not even run,
since the wrapper that isolates tests had cut its suite off from Debian's mirror.

| Option | Why not, or why |
|---|---|
| Run the hooks with `+`, on `/etc/kvtarn/token` | They would talk to the network as root, and miss a drop-in's other credential. |
| Copy the token to a runtime folder at the start | A server from before the upgrade has no copy, so its first stop would still be unguarded. |
| **Read it through `/proc/$MAINPID/root`** | Shipped. The hook has the server's user, and gets the very token that the server has. |

A server that has already ended has no `$MAINPID`, and its hooks now do nothing.

**What working hooks then showed.** A node must stop before its machine's metadata server and etcd, which its drain may need. And the guide's recovery of etcd stops every metadata server, so it now closes the pool first.

**Test.** `tests/install/test_systemd.py` boots three machines: the gate's no for each unit, a crash, a power-off, a whole pool's, and that recovery.

**Cost.** Stops now take the time that the guide always gave.
