# `kvtarn up` erased a local pool that was serving

**How it showed.** The first `up --detach` lost its terminal, and its servers ran on. A later `up` wiped them, with 100 objects.

**Found by** a tester of the operator's tools.

**Cause.** Only the command recorded that the pool had been ready, and a pool without that mark is made anew.

**Fix.** The mark is set before any server starts, and taken back only when the launch is undone.

**Test.** `tests/bugs/hung_up_pool_erased.py`.

**Cost.** Nothing that is known.
