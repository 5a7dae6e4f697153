# A node on a new port lost its kept memory while it waited for its pool

**How it showed.** The metadata servers were away for longer than `--keep-memory`, and 20 of 20 objects were gone.

**Found by** a tester of the operator's tools.

**Cause.** An image under another address may be a namesake's in another pool, so it waited until the pool was known. It expired meanwhile.

**Fix.** Three seconds before it expires, a node that still knows no pool loads it. To load it at once would rob a namesake that is restarting. To lock it
would keep that namesake from starting.

**Cost.** A thread, while such an image waits. Only the newest image is loaded so, and only if the node could write it again and has loaded no other.

**Test.** `tests/bugs/started_node_loses_image.py`, also with `paused`.

**A node that was paused through those seconds** still lost 20 of 20. It now opens that image's files when it starts, and takes no lock. Expiry only unlinks them, so it loads them whenever it wakes.
A namesake that loads the image empties its table, and so does `kvtarn release-memory` without `--after`, which also empties the parts. A claim that the releasing process would honour lost on paper,
since an earlier release's process knows of none. The early load stays, or a node that was stopped again would lose an image that had been unlinked.
