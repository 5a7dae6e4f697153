# A start under a wrong name, or with another node's folder, had the SSD erased

**Found by** a tester of the operator's tools, in 0.6.0.

**How it showed.** A node stopped, ran for a moment as `localhost`, and returned under its own name 20 s later. The leaders had it free its whole SSD: 36 of 300 single copies were lost, and 155 of 300 objects with parity when two nodes did so.
A node that was started once with a stopped neighbour's folder did the same to that neighbour.

**Cause.** A listed replica moves to whichever node offers it, and is condemned on the first, since the drive may have been copied. When the second name lost it, that sentence stood, and the only copy was refused.
The node that had borrowed a folder also lost its own pieces on its return. Its earlier session still listed the neighbour's, and no node may hold two.

**Fix.** A replica that moves has only *made way* on its first node, which may offer it again. Dropping it on purpose, as a Remove does, makes the sentence final on both. And what an earlier session lists no longer keeps out a piece that the record lacks.
If the node does have both, the second to be offered is dropped, as before.

**The guard.** The manual said that a node exits on "another node's" folder. It does so only if the folder is in use, or is given beside a different node's. To the node a slip looks just like a rename, which must keep working. So it now logs a warning, and the manual says what happens.

**Tests.** `CopiedDriveTest` and `LentDriveTest`, with the mutants `moved_replica_cannot_return` and `departed_drive_keeps_its_place`.

**Cost.** None.
