# A client that its own callback destroyed ended the process

**Found by** reading the code. A `done` that held the last `shared_ptr` to its client aborted the process, or hung it if the client had shared buffers.

**Cause.** The destructor waited for the thread that it ran on.

**Fix.** On that thread it cancels the calls, and leaves the rest to a thread that nobody joins.

**Cost.** In that case the other calls' callbacks come after the destructor has returned.

**Test.** `tests/bugs/client_dropped_in_callback.py`.
