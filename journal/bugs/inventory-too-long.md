# The pages of many shards made a frame that the server had to refuse

With 1,024 shards on one server, a node with 1.2 million keys in runs never attached again. A tester of the metadata service found it in 9484a8c.

**Cause.** It answered every shard in one frame, of over 32 MiB.

**Fix.** [The window](slow-link-never-attaches.md) is 4 MiB at most. See [the design](../recovery-on-slow-links.md).

**Test.** `tests/bugs/inventory_too_long.py`, and `PagePacerTest.TheWindowFollowsTheLink`.

**Cost.** None beyond the window's.
