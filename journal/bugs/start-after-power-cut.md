# A server gave up on an etcd member that had just started

[Waiting for a quorum](start-without-quorum.md) worked only if the member had kept running. A tester of that fix found it.

**Cause.** A member that starts without a quorum takes connections, but answers nothing.

**Fix.** The server goes on waiting while some member does that.

**Test.** `tests/bugs/start_after_power_cut.py`. **Cost.** A wrong `--etcd` that names such a silent port gets the warning `waiting for etcd`, and no exit.
