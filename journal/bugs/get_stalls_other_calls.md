# Large Gets in C++ made all other calls late

**Found by** a tester of the clients.

**How it showed.** While 48 threads each got a chunk of 40 MB, a Lookup with a timeout of 100 ms took up to 1.8 s. It now takes 40 ms.

**Cause.** `Get` sized its vector on the client's one thread, which touched every page.

**Fix.** It reads into memory that nobody has touched, and the caller's thread makes the vector.

**Cost.** One copy, during which the chunk is in memory twice. `Restore` and `GetAsync` make none.

**Test.** `tests/bugs/get_stalls_other_calls.py`.
