# Erasure evicted from a pool with room

A node of 128 MiB held 90. Half the keys of 60 MiB of runs were removed while a reader kept those runs leased, and other objects were evicted.

**Cause.** A run is erased by a copy, and the original stays until its leases end. Each copy began only if there was room at once, but nothing counted the originals. Together they took all the free
memory, and the node evicted to restore its headroom.

**Fix.** Runs that are held twice get half of the free space of their memory or drive, or one replica. A leader takes a node for full at twice its headroom, so one with room keeps that headroom.

**Test.** `test_erasing_leased_runs_evicts_nothing_from_a_pool_with_room`.
