# A C++ program with a client in a global crashed at exit

**How it showed.** 8 of 40 runs that returned from `main` with a publish under way ended in a segmentation fault.

**Found by** the outside review of 3cd7f4d.

**Cause.** OpenSSL freed its state at exit, before the global's destructor had stopped the client's threads.

**Fix.** The library tells OpenSSL not to, as it is loaded. That comes too late in a program that used OpenSSL before it loaded the library
by `dlopen`; Python's package stops its clients earlier anyway.

**Test.** `tests/bugs/exit_with_global_client.py`.

**Cost.** Nothing that is known.
