# An old metadata server that stops late lets the pool open before memory is loaded

**Still open for images of an earlier format. Found by** a tester of [the fix that has an image wait during a mismatch](mismatch-rewrites-memory.md).

**How it showed.** In an upgrade from 0.6.0, one old metadata server was stopped only after the nodes had restarted. Loads were slowed to over 30 s. Saved keys missed from 25 s after the new servers
started, Puts replaced them, and 16 and 17 of 180 objects were lost.

**Cause.** A node that has met another protocol loads only when a pool accepts it. The rebuild's clocks start then too, and it does not wait for a node that is loading.

**Fix.** Only an image of an earlier format waits, so an upgrade from 0.6.0 is safe. For the others, to greet again, and load when the old server is gone, would help only if the operator then waited. The rebuild itself should wait. The upgrade steps now say to restart such nodes.

**Test.** The last one in `tests/upgrades/test_image_term.py` is expected to fail across formats. It shows the late load, and not the loss.
