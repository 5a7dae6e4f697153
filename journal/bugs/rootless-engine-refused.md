# A node refused the rootless containers of its own host

**Found by** a tester who tried ordinary set-ups. In a pool with a token, an engine behind slirp4netns was told that its login "was passed on by another program".

**Cause.** It was: slirp4netns makes the container's connections from the host. So does [a user who squats on a server's port](squatter-one-machine.md), and the check could not tell them apart.

**Fix.** They differ in time. A squatter on the server's own address must take the call before the server listens. So a caller's proof now covers how long ago it began to dial.
A login for this very address and port is admitted if that is under half of the time for which the server has listened. No clocks are compared.

**Tests.** `tests/bugs/rootless_engine_refused.py`, and `squatter_one_machine.py` for the guard.

**Cost.** One field in `Proof`. In a server's first milliseconds, such a caller may still be refused once.
