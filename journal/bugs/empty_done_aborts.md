# An empty `done` ended the process

**Found by** a tester of the clients. `client.RemoveAsync("key", {})` was accepted, and the client's thread then threw `std::bad_function_call`.

**Cause.** `done` went through the same wrapper as `on_ready`, which may be empty.

**Fix.** Every asynchronous call refuses an empty `done` as misuse. It costs nothing.

**Test.** `tests/bugs/empty_done_aborts.py`.
