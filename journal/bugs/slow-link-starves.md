# On a slow link, one read could get a twentieth of an even share, and time out

**How it showed.** A restore missed behind a slow link, in the fault campaign with seed 70860137.

**Found by** the fault suite.

**Cause.** The node took its link for as fast as before, and so built a long queue, in which a new connection starves. [slow-links.md](../slow-links.md) has
the measurements.

**Fix.** Each turn books the time that its bytes should take, and the next begins only when the link is booked for less than a window ahead.

**Test.** `LinkQueue.ALinkThatSlowsIsSoonKeptFullByAFewTurnsAndOneThatRecoversIsFound`.

**Cost.** [slow-links.md](../slow-links.md) has the figures.
