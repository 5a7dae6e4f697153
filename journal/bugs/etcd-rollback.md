# An older etcd disk had the nodes free every newer object

etcd came back with an older disk, and the metadata servers stopped, as they should. Their supervisor started them again, and 100 of 100 objects were freed. Recovering twice from one disk
made epochs go back, and the pool stopped while `kvtarn status` said that reads went on. It was found by the outside review of 3cd7f4d.

**Causes, and fixes.**

- A generation beyond the record counted as cleared. Now a leader takes no page of an inventory that has one, so the node frees nothing of that shard until the pool is recovered.
- Nothing noticed nodes whose maps were newer than the record. Now `kvtarn status` reports that after 5 s. The server does not exit on a node's word: each restart would raise the version,
  until the evidence was gone.
- Each recovery added 36 hours' worth of epochs, and so ran ahead of the clock that was to keep recoveries apart. Now epochs and the version are set to the clock, and leap only
  if they are ahead of it already.
- `kvtarn recover` did not look for running servers, which then exited with 0. Now it asks them for a sign of life through the record, and refuses. One that it overlooks, being paused, exits with a failure.

**Tests.** `tests/bugs/etcd_rollback.py`, also with `twice`; `test_recovery_refuses_a_pool_whose_servers_run`; the unit tests `Recovery.*` and
`ObjectsOfAGenerationThatEtcdHasLostAreKeptUntilThePoolIsRecovered`.

**Cost.** `kvtarn recover` takes 3 s more. A recovered record's version is about 2^38.
