# Packing objects of many sizes took twice the stated memory

A tester of limits found it. A client took 550 MiB where the manual says about 300, and kept 490 once it was idle.

**Cause.** Buffers of other sizes were freed to `malloc`, which kept their pages.

**Fix.** Buffers of 128 KiB or more are mapped and unmapped directly. A spare one that is up to half larger serves too, so that fewer need fresh pages. The same load takes 300 MiB.

**Test.** `Staging.BuffersOfManySizesTakeNoMoreMemoryThanItCounts`.
