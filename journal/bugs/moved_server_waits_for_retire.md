# A pool whose metadata servers all moved stayed down, and `status` did not say why

**Found by** [a check of Removes and restores](../check-of-removes-and-restores.md).

**Cause.** Only its address, or an operator, proves that a server has stopped. `status` advised a restart or a plain `retire`, and neither helps.

**Fix.** For a silent server that has lost its name, `status` gives the command with `--dead`.

**Still open.** After SIGTERM the pool could recover by itself, if a server's last act were to record its stop in etcd. That changes the rule of fencing, and was not built.

**Test.** `tests/bugs/moved_server_waits_for_retire.py`: `advice` for the message, and the default for what is open.
