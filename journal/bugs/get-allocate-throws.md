# `GetAsync` aborted the process if `allocate` threw an exception of its own kind

**How it showed.** client.h says that the call then stops with `kSize`. It did so only for a `std::exception`.

**Found by** a tester of the clients and the data path.

**Cause.** Nothing else was caught.

**Fix.** Everything is, but the unwinding by which a thread is ended.

**Test.** `tests/bugs/get_allocate_throws.py`.

**Cost.** None.
