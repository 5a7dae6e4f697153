# Behind etcd's HTTP proxy, an old payment counted again

**Found by** a tester of [the receipts](all-given-back-too-soon.md).

**How it showed.** With `etcd --proxy=on` in `--etcd`, a backup from a hold was restored, `status` said that all was given back, and removed keys were read.

**Cause.** That proxy answers `/metrics` itself. So a receipt named a process that outlasts the restore.

**Fix.** Only metrics that have `etcd_server_id` count. Behind such a proxy, `status` always says to repeat the calls.

**Test.** `tests/bugs/proxy_vouches_for_etcd.py`.
