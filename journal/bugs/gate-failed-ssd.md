# The gate said yes beside a drive that had failed, took no writes, or hung while empty

**How it showed.** One node's drive was bad, the gate let another node go, and Puts went on. With an empty drive that hung, 18 of 50 saved objects
were lost. With one that had become read-only, 38 of 150. With one that had long been given up, 5 to 8 of 130 could not be read until the node was back.

**Found by** the check of the promises, in two recorded histories.

**Causes.**

1. A node whose disk is at fault lets replicas leave its memory alone. The leader allowed that if enough other pieces were listed, even on absent nodes.
2. The gate's probe read one replica of each drive. So it did nothing to an empty drive, and never wrote.

**Fix.**

1. The leader declines unless enough pieces are on nodes that are reachable, are not stopping, and have not just been allowed to restart. If the object has already
   lost a piece, it declines while there is a node to repair it on: it used to evict such an object whole. A declined replica goes to the warm end of its node's
   order, so that the node proposes others. If none may go, the node refuses Puts, as when everything is leased. The wait ends when the absent node returns or is given up.
2. The probe also writes a free sector and flushes it. On a drive that has none, it reads the first of the coldest replica, and writes that back. A lack of room passes.
   Any other error makes the gate say no, but does not count toward giving the drive up, since a question must not cost replicas that can be read. The node of that
   drive may itself restart.

**Tests.** `tests/bugs/gate_failed_ssd.py`, `gate_empty_hung_ssd.py` (also with `readonly`), `TierTest.ABadDisk*` and `ProbeTest`.

**Cost.** One flush of each drive for each yes. A no for a drive that takes no writes comes after three times `--timeout`. In a pool too small to go round a node
with a bad disk, Puts may be refused while another node is away.

**What it does not cover.** A drive that begins to fail after the yes is a second fault. If it is given up while the other node is away, even for failed writes
alone, its replicas go with it. Keeping them would need a drive that is read but can erase nothing, which Removes do not allow for.
