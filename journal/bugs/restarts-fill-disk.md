# Restarts used up the room for the catalogue

A node whose `--ssd` was as large as its drive had 16 MiB left after two restarts. Its catalogue could not grow, so objects were
evicted and Removes failed, while `status` showed no problem. The outside review of 3cd7f4d found it.

**Cause.** Each start left 2% of the space that was free just then, and took the rest.

**Fix.** The 2% are of the free space and the segments together, which is the same at every start. Segments that have grown too
far give back their unused end, and never a stored replica. `kvtarn status` names a node whose file system is full. Erasures that
shared a failed commit with new rows are tried by themselves.

**Test.** `tests/bugs/restarts_fill_disk.py`: each start left 46 MiB, nothing was evicted, and every Remove was confirmed.
`SsdTest.AFullDiskIsReportedUntilItTakesAWrite` checks the report.

**Cost.** A full file system now makes the pool unhealthy. Heartbeats have a new figure, which 0.2.0 ignores.
