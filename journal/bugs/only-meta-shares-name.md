# The node that had the name of a pool's only metadata server could not be rolled

**How it showed.** A tester of the restart gate's fixes ran `roll --nodes-only` in such a pool. It stopped half done, after its whole timeout. Both servers are named after their host by default.

**The cause.** The gate had just learned to refuse the only metadata server, and went by the bare name.

**The fix.** The roll, and `--may-restart-config` with a node's file, tell the gate that they mean nodes. A bare `--may-restart NAME` still stands for both servers, and gets a no.

**The test.** `tests/bugs/only_meta_shares_name.py`.

**The cost.** None known; not measured.
