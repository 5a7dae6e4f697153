# A drain freed a replica whose copy was not confirmed

A target's link was down for 16 s in mid-drain. The drain succeeded, and 2 or 3 of 3,000 objects were gone. A tester of repair and recovery found it in 9484a8c.

**Cause.** A copy counted as confirmed once its leader no longer waited for it, which was also so after a timeout or a failover. The target never heard the verdict, so its next inventory left the copy out.

**Fix.** The log marks a copy as unconfirmed until its node answers. `removal/stand_ins.h` alone says what can stand in for a replica, and `Removals::Drop` checks that in every build. See [the design](../recovery-on-slow-links.md).

**Test.** `tests/bugs/drain_outruns_verdict.py`, and `UnconfirmedCopyTest`, for a timeout and for a failover.

**Cost.** One more entry in the log for each repair, and a byte for each replica in an entry.
