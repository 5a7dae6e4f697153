# A program that exited just after making a client could crash

**How it showed.** A C++ program used OpenSSL, loaded the library, made a client and exited without destroying it. 27 of 121 such processes crashed.

**Found by** a tester of the fix that has a client connect when it is made. Before that fix it needed a busy client.

**Cause.** The library asks OpenSSL not to free its state at exit, but cannot if OpenSSL has been initialised already. That state was then freed during the client's handshake.

**Fix.** OpenSSL's clean-up first waits for the client's threads to leave it, and they cannot enter again. A thread whose call it has failed meanwhile stops there. A client that is destroyed after that is left to the end of the process.

**Test.** `tests/bugs/exit_after_new_client.py`.

**Cost.** None. In such a program, a call that is made by an exit handler that runs after OpenSSL's own still cannot be served, since keys are hashed by OpenSSL.
