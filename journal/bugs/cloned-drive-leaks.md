# A copy of another node's SSD leaves space taken (open)

**How it shows.** A second node is started on a copy of the first one's folder. After a Clear, with no calls, the SSDs still hold 46 MiB (D73). The space is not lost for good:
Removes reach both nodes, and 300 Puts into such a pool kept as many objects as without the copy, since the unlisted replicas went when their space was needed.

**Found by** a tester of the operator's tools.

**Cause.** Both nodes offer replicas with the same ids. `Inventories::Adopt` moves a listed replica to whichever node offers it, which is how a drive changes nodes, and does not tell the node that had it.

**Why it is open.** A node is told to free a replica through a tombstone, which goes by the replica's id, and that id is still listed. A FREE without one would neither wait for leases nor be repeated.
To refuse the newcomer's instead has the same trouble, and would lose a drive that has really moved while its old node still counts as present. The cure is tombstones by id and node, which changes the log's format. It was not tried.

**Test.** `tests/bugs/cloned_drive_leaks.py`, which is expected to fail.
