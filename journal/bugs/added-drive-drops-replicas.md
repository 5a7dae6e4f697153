# Adding a drive erased part of the first

A node that was restarted with a second drive, and twice the `--ssd`, kept 65,860 of 90,000 single copies. `status` was healthy. A
tester of the operator's tools found it.

**Cause.** The number of replicas that a node can list was split evenly between its drives, and a start erases the rows beyond the
limit.

**Fix.** The drives share that number. When it runs short, the drive that has the most evicts first.

**Test.** `tests/bugs/added_drive_drops_replicas.py` keeps all 90,000. `ReplicaTable.DrivesShareTheRecordsAndTheFullestGivesWay`
checks the sums.

**Cost.** None known. Not measured.
