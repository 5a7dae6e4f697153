# SGLang could take old weights from its daemon under a new revision

**How it showed.** By reading only: the daemon needs a GPU. It outlives the server, and compares a checkpoint by its path and by its files' names and sizes. So after new weights are written in place, a server restarted with a new `revision` gets the old ones, and saves their state for the fleet.

**Found by** a tester of the clients.

**Cause.** The backend refused weights from a peer by the load format, which SGLang sets for this case only later, in its model runner.

**Fix.** `--weight-cache-mode client` is refused unless `copied_weights` is vouched for. The mode `daemon` is not, since that daemon ends with its server.

**Test.** `test_weights_from_a_daemon_that_outlives_the_server_are_refused_unless_vouched_for` in `tests/engines/test_sglang_namespaces.py`.

**Cost.** Such a server no longer starts until its operator vouches. One whose daemon was stale needs a new `revision` as well.
