# A node whose limit suited 0.4.0 did not start after the upgrade

**How it showed.** With `--memory 2GiB` and a limit of 5% more, the new node exited with code 2, while every metadata server was stopped.

**Found by** a tester of [the fix that caused it](restart-doubles-memory.md).

**Cause.** The check at start-up had been raised from 1% and 64 MiB to the node's whole bound, 3% and 128 MiB.

**Fix.** A node refuses to start only below the old figure. Between the two it logs a warning.

**Cost.** As in 0.4.0, a node between the two figures may outgrow its limit.

**Test.** `tests/bugs/upgrade_needs_more_memory.py`. Its limit is a file, and no real cgroup.
