# One bad sector in free space kept the gate at no

**How it showed.** No other node could restart, while `kvtarn status` showed no problem.

**Found by** a tester of [the gate's new probe](gate-failed-ssd.md), which caused it.

**Cause.** The probe always borrowed the same free sector, and read it before writing. So the write that would have mended it was never tried.

**Fix.** A free sector is not read.

**Test.** `tests/bugs/gate_bad_sector.py`.

**What stays.** While two nodes have drives that take no writes, the gate lets no node restart, as with any two faults. Its no names the node. Plain `kvtarn status` does not probe, and so says
nothing until a real write fails.
