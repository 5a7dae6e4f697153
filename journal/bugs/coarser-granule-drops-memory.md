# A first SSD, or more memory, cost a node its small replicas

**How it showed.** A node restarted with its first `--ssd` lost 13,616 of 30,000 objects. One whose `--memory` rose from 200 to 256 MiB lost 4,616 of 21,000.

**Found by** a tester of the operator's tools, and a later tester.

**Cause.** Either change can make the memory's granule larger. Each replica was loaded into whole new granules, and those that did not fit were dropped.

**Fix.** Kept replicas keep the granule that they had, if that is finer. New ones get the new granule.

**Test.** `tests/bugs/first_ssd_drops_memory.py` and `more_memory_drops_memory.py`.

**Cost.** Until they leave memory, the node has as many records as its predecessor had, which may be more than its new settings budget for.
