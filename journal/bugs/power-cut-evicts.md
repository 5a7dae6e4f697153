# After a power cut, a repair evicted objects that were wholly on SSD

**How it showed.** Two nodes were killed and started, and nobody wrote. 2 of 99 objects were gone, in 3 runs of 3, from a node whose memory was three quarters empty.

**Found by** the check of the promises (D45).

**Cause.** Any new replica counted as inflow, upon which a full drive evicts to keep a 256th of itself free. But a replica that lands in empty memory sends nothing to the drive.

**Fix.** An arrival counts only if it leaves less than twice the memory that the node keeps free.

**Test.** `tests/bugs/power_cut_evicts.py`.

**Cost.** None is known.
