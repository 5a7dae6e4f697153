# A node that was turned away rewrote its kept memory

A tester of the operator's tools found it. One machine of a pool of 0.5.0 got 0.6.0 too early, and then 0.5.0 again, which could not read the image any more. That lost 20 of 60 single copies.

**Cause.** A node loaded and deleted a lone image before any server had answered. At its stop it wrote a new one in its own format, or none if it was killed.

**Fix.** Before it loads an image of an earlier format, the node greets a metadata server. If that speaks another protocol, the image waits until a pool has accepted the node, or until it is about to expire.

**A first fix was undone** (394ae194). It had every image wait for the pool. A tester of the fixes then lost data in two ways. In an upgrade the nodes began to load only as the rebuild's clocks started, so Puts
replaced saved objects and crowded the first nodes: 17 of 180 were lost. And a second restart no longer renewed the image's term: 40 of 40.

The second had every image wait during a mismatch, which left [the first](mismatch-opens-before-memory.md) and [the second](mismatch-second-restart.md) of those ways open.
An image of the present format loses nothing by being written again, so it no longer waits.

**Cost.** A start on an image of an earlier format waits a second for each metadata server that hangs before one answers. With an image of the present format, a node that is killed during a mismatch loses its memory, as in 0.6.0. That case of the test is expected to fail.
A node that starts while all of them are down still rewrites its image.

**Test.** `tests/upgrades/test_mismatch.py`.
