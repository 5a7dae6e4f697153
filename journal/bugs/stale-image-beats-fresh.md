# A node loaded the older of two images, and deleted the newer

**How it showed.** A node moved to a new port before its old process had saved, and later moved back. It lost 20 of 20 objects.

**Found by** a tester who tried to break the latest fixes.

**Cause.** An image in the node's own folder counted as the only one before the folders of its other addresses had been searched. Ages were never compared.

**Fix.** The search comes first. If a pool has several images, they wait until the pool is known, and the last written is tried first. An unproven image comes after all others.
The age is the table's modification time. Its expiry would mislead when `--keep-memory` has changed, and a new field would change the format.

**Test.** `tests/bugs/stale_image_beats_fresh.py`.

**Cost.** None with one image.

**The stale image still won** if its process saved after the newer one had: 20 of 20 objects, in the case `late`. A clock that was set back would have done the same.
The table now says when any of its replicas was last stored or read, on the boot's monotonic clock, and the latest wins. A new field needs no new format after all. Images of earlier releases lack it,
and come after those that have it, by modification time. The start of each process was the other candidate. It lost because an older process may serve again after a younger one has gone.

**Not explained.** Once, on busy cores, the plain case's paused node did not exit with 0 when it was resumed and stopped. Its status and log were not kept, and the script now prints them.
It did not recur in over 200 runs. Nor did any of 1,630 such stops crash in a loop, though that allowed a death by SIGTERM itself.
