# A metadata server behind a slow link never got its copies

At 20 Mbit/s, a restarted server was sent 100 MB in 40 s and had none of its 64 copies, which come to 18 MB. A tester found it in 9484a8c.

**Cause.** Each unacknowledged batch was sent again, whole, every 30 ms. The backlog grew until the learner was given up.

**Fix.** A small probe goes instead. The leader goes back only if the answer shows a gap, and once for each gap. See [the design](../recovery-on-slow-links.md).

**Test.** `tests/bugs/snapshots_never_end.py`.

**Cost.** A batch that is lost with its connection takes one more round trip.
