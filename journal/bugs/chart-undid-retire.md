# The chart brought back a metadata server that had been retired

**Found by** a tester of the operator's tools. Lowering `meta.servers` then left a dead server listed, and the gate said no to the others.

**Cause.** A retired server exits, Kubernetes restarts its container, and the new process joins.

**Fix.** The container notes the retirement in a volume of its pod, and then starts no server. A pod that is replaced before `meta.servers` is lowered still joins again.

**A failed attempt.** The container's script first took any exit with 0 that it had not asked for as a retirement. A tester of the tools sent SIGTERM to the server itself, which then stayed out. So the server now makes the file, by `--retired-file`.

**Tests.** `test_a_retired_metadata_server_stays_out_when_its_container_restarts`, and `tests/bugs/chart_takes_sigterm_for_retire.py`.
