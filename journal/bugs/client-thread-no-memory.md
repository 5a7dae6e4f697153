# A client's own threads aborted a process that had no memory left

**How it showed.** Under `ulimit -v`, a process used up its memory while a lookup was in flight, and was aborted.

**Found by** a tester of [the fix for large Gets](client-no-memory.md).

**Cause.** `std::bad_alloc` left the client's threads. OpenSSL's failures to allocate were taken for bugs, which also aborts. And the C library ends a process that has
no memory for a thread's first use of a `thread_local`.

**Fix.** On those threads an allocation no longer fails (`base/memory_reserve.h`). The handler for `new` gives up a piece of a reserve, and the client ends its calls
through the same code as at a deadline. So no state is left half changed, buffers are let go as always, and the client works again by itself. OpenSSL's calls are
repeated in the same way. `Cancel` and the destructor cannot fail either, and the Python package needs no memory to report a call's end.

**The option that lost.** To catch the exception at the top of each thread, and declare the client broken. Asio's coroutines allocate in a destructor, as do the link's
queues, so the process would still be aborted on the way there.

**Test.** `tests/bugs/client_thread_no_memory.py` and `client_busy_no_memory.py`.

**Cost.** Up to 64 MiB of address space in each process, and no more than it leaves free. The library sets the process's handler for `new`; a program that
replaces it afterwards has the old behaviour. A handler can only make room, and cannot say for whom. So a thread that goes on allocating after its own failures
can take the whole reserve, and the calls then end only when there is memory.
