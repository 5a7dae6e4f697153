# A connection's end overtakes its own frames

**Found by** a tester of tenants and guards.

**How it showed.** A token with a quota of 16 MiB took 350 MiB of a pool of 384, and another tenant lost all its objects. A read-only token that had long since
gone kept a server deaf to reports of unreachable nodes, so the gate gave a wrong yes.

**Cause.** The end went into the heartbeats' queue, and frames in the other queues were served after it. A report was then kept for good, in a table of 4,096.
A Publish was decided after its namespace's name had been forgotten, and so under no quota.

**Fix** (R16). The I/O thread adds the end only when the inbox holds none of the line's frames, and the actor's loop checks that. This also mends the sets of detoured
callers and of those that have a map. A claim outlives its connection, so it now pins its namespace's name. A writer in a quota's line is dropped if the name has gone.
Reports have no common cap, since open connections could fill it too. Each connection has one.

**Cost.** The news of an end waits for that connection's frames, and then for up to 16 ms.

**Tests.** `forgotten_name_escapes_quota` and `stale_reports_blind_gate`, in `tests/bugs`.
