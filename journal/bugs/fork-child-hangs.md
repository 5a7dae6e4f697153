# A forked child could hang on a lock of OpenSSL's

**How it showed.** In a pool with a token, 3 of 149 children that were forked while their parent opened connections never returned from
their first call.

**Found by** the outside review of 3cd7f4d.

**Cause.** A thread of the parent held one of OpenSSL's global locks at the fork.

**Fix.** `fork` now waits until no thread is in one of our calls that take those locks (`base/openssl_use.h`). Reading and writing TLS
records are left out, since they would keep it waiting for as long as bytes move.

**Test.** `OpenSslUse.AForkWaitsForIt` forces the order. `tests/bugs/fork_child_hangs.py` forks at random: no child hung in 410 forks with a
token, and 309 with TLS.

**Cost.** A shared lock for each key that is hashed. Not measured.
