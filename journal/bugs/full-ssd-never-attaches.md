# A node with a full SSD never joined again

A restarted node with 1.85 million replicas was called absent over and over, and none of its objects was listed. The outside
review of 3cd7f4d found it.

**Cause.** A node sends no heartbeat in the middle of a turn. At the first request for an inventory it went through the whole
shard twice, and a metadata server asks for all its shards at once.

**Fix.** An inventory is read from the table a page at a time, and a new session looks only at the writes that are under way. The
other walks over all replicas now take 4,096 in a turn: taking up kept memory, entering the catalogue, giving up a failed drive,
doubting a drive, and the scrubber's search for a drive's next replica.

A catalogue that took 30 s to read would have failed its drive at every start. The 30 s now count from the last progress.

After a crash the scrubber rested four fifths of the time, even on a drive that nobody else used. That is why the test with more
tiny objects than a node can list at times waited 90 s in vain. While replicas are in doubt, it now rests only if the node has
other work for the drive.

**Test.** In `tests/bugs/full_ssd_never_attaches.py` the node was attached after 15 s, and never called absent. `LargeNodeTest`
counts what each turn does. `SsdStartTest.WaitsForALongCatalogueWhileThatIsBeingRead` and
`NodeTest.ARepeatedPageKeepsItsBoundsWhateverHasBeenDroppedSince` cover the rest.

**Cost.** After a crash an idle node reads its drive all the time, which another program on that drive may notice. Not measured.
