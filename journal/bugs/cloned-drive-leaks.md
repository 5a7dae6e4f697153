# A copy of another node's SSD leaves space taken

**How it shows.** A second node is started on a copy of the first one's folder. After a Clear, with no calls, the SSDs still hold 46 MiB (D73). The space is not lost for good:
Removes reach both nodes, and 300 Puts into such a pool kept as many objects as without the copy, since the unlisted replicas went when their space was needed.

**Found by** a tester of the operator's tools.

**Cause.** Both nodes offer replicas with the same ids. `Inventories::Adopt` moves a listed replica to whichever node offers it, which is how a drive changes nodes, and does not tell the node that had it.

**Why it stayed open.** A node is told to free a replica through a tombstone, which goes by the replica's id, and that id is still listed. A FREE without one would neither wait for leases nor be repeated.
To refuse the newcomer's instead has the same trouble, and would lose a drive that has really moved while its old node still counts as present.

**Fix.** A tombstone lists every node on which its replica is condemned, and a replica that moves is condemned where it was. A list leaves the table and its timers keyed by id, which
a key of id and node would not. A drive that moves back finds its replicas condemned there. Refusing them would lose the only copy, so the node is excused: no FREE of an earlier session counts.

**Test.** `tests/bugs/cloned_drive_leaks.py`, and `leader_copied_drive_test.cc`.
