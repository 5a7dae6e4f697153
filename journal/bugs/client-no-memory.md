# A Get of an object that did not fit in memory aborted the process

**How it showed.** With 100 MiB to spare, a `get` of 200 MiB ended the process.

**Found by** the outside review of 3cd7f4d.

**Cause.** The object's memory is allocated on the client's thread, which `std::bad_alloc` then left.

**Fix.** The call ends, and the exception is thrown to its caller: in Python, `MemoryError`. The client's own small allocations were
[a bug of their own](client-thread-no-memory.md).

**Test.** `tests/bugs/client_no_memory.py`.

**Cost.** Nothing that is known.
