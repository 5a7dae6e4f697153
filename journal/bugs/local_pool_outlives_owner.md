# A local pool outlived its killed owner

**Found by** a tester of the clients. After `kill -9` of a process with a `local_pool` and a forked worker, all six servers stayed for as long as the worker did.

**Cause.** The pool's janitor waits for a pipe to close, and a forked child held that too.

**Fix.** A child closes those pipes as it is forked. It costs nothing. A child that a C library forks behind Python's back, and that runs no other program, still holds them.

**Test.** `tests/bugs/local_pool_outlives_owner.py`.
