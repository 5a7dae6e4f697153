# A node on a new port lost its kept memory while it waited for its pool

**How it showed.** The metadata servers were away for longer than `--keep-memory`, and 20 of 20 objects were gone.

**Found by** a tester of the operator's tools.

**Cause.** An image under another address may be a namesake's in another pool, so it waited until the pool was known. It expired meanwhile.

**Fix.** Three seconds before it expires, a node that still knows no pool loads it. To load it at once would rob a namesake that is restarting. To lock it
would keep that namesake from starting.

**Cost.** A thread, while such an image waits. Only the newest image is loaded so, and only if the node could write it again and has loaded no other.
A node that is paused through those seconds still loses it.

**Test.** `tests/bugs/started_node_loses_image.py`.
