# A server without descriptors refused honest logins as "passed on"

**How it showed.** In [the first run of 1,808 nodes](../sixteen-racks.md#the-main-job), callers logged 1,985 such refusals.

**Cause.** If a connection's ends differ from those that the caller has signed, the server asks whether the caller is on its own machine. Listing the machine's addresses takes a descriptor, and without one the answer was yes.
In that run every caller was behind its rack's NAT, and all three servers had reached their limit. Its logs were not kept, so the link is an inference. No other path in the code refuses such a caller.

[A later change](rootless-engine-refused.md) skips the question if the caller has dialled the server's own address, so the repeated run had no refusal. A server behind a translated address, or one that has only just started, still asked it.

**Fix.** A server that cannot tell hangs up and logs why. The caller dials again. Admitting it would let whoever can use up the descriptors pass a login on.

**Test.** `tests/bugs/honest_login_called_passed_on.py` leaves a node one descriptor. 0.5.0 gives that very refusal.
