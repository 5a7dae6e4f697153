# A node on a slow link never attached again

An inventory of 6.3 MB had not ended after 30 s and 57 MB, at 15 Mbit/s. A tester of the metadata service found it in 9484a8c.

**Cause.** Nothing bounded the pages on their way. One from each of 64 shards took longer than a node may be silent.

**Fix.** A node keeps a window of bytes for each server, which follows how soon its pages are acknowledged. See [the design](../recovery-on-slow-links.md).

**Test.** `tests/bugs/slow_link_never_attaches.py`, and `PagePacerTest.TheWindowFollowsTheLink`.

**Cost.** The window takes seven round trips to open fully.
