# A rebuild filled its server's link with repeats, and ended without the saved keys

Behind 100 Mbit/s, 0 of 560 keys were found after 46 s and 570 MB. The inventories were 66 MB. A tester of the metadata service found it in 9484a8c.

**Cause.** Nodes sent every repeat, were called absent, and began again from their first page. Pages given before count as no progress, so the rebuild ended.

**Fix.** Pages are [not repeated](inventory-floods-heartbeats.md) and [have a window](slow-link-never-attaches.md). An absence only suspends an inventory. See [the design](../recovery-on-slow-links.md).

**Test.** `tests/bugs/rebuild_swamps_link.py`, and `RecoveryTest.AnInventoryGoesOnFromItsPageAfterAnAbsence`.

**Cost.** Those of the two other fixes.
