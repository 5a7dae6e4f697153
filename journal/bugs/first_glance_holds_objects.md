# A stale first glance began a hold

**Found by** the simulator, with seed 96 of its restores.

**How it showed.** Objects were held a second time for a restore that had been released.

**Cause.** A starting server's first glance at etcd showed a record of an era that had since been forgotten. On reading the real one, it asked the archive to vouch for
the first. The restore had lost that volume of eras.

**Fix.** A server is a witness only of the records that it has had since it joined.

**Cost.** None. It now knows as little as if it had started a moment later.

**Test.** That seed, in `tests/sim/failed-seeds`.
