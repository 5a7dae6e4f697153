# A metadata server that started without a quorum gave up

It exited after 15 s, and in a pool of `kvtarn up` nothing started it again. It was found by the outside review of 3cd7f4d.

**Cause.** It could not tell an etcd without a quorum from a wrong `--etcd`.

**Fix.** It also asks for the record in the way that needs no quorum. Once any member has shown that it holds a pool, it waits without a limit. [So it does for a silent member](start-after-power-cut.md). If none takes a connection, it
still cannot tell, having no disk of its own, and exits with the same error as before.

**Test.** `test_a_server_that_starts_without_a_quorum_waits_for_one`. **Cost.** None.
