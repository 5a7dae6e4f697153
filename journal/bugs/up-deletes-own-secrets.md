# The first `up` destroyed the operator's token and key

**How it showed.** `kvtarn up --dir .` deleted `./token` and started an open pool. With a token, it overwrote `./tls/tls.key`. And `--token ""` started an open pool.

**Found by** a tester of the operator's tools.

**Cause.** A new pool took those files for the leftovers of a launch that had failed. An empty token counted as none.

**Fix.** `pool.json` says whether `up` wrote the token, and only what it wrote is ever removed. Any other secret that is in the way fails the command.
A token file that holds the pool's token stays, and is closed to other users as before. Every command refuses an empty `--token`.

**Cost.** `pool.json` has one more optional setting. After an earlier release's failed launch, its `token` must be removed by hand if the token changes.

**Test.** `tests/bugs/up_deletes_own_secrets.py`, also with `tls`, `retry` and `empty`.
