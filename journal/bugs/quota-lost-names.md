# A tenant could take its objects out of its quota

A tenant pushed its own namespace's name out of etcd with later ones. After the next restart of a leader its objects were nobody's, and after three the nodes held 180 MiB under a quota
of 64. Found by the outside review of 3cd7f4d.

**Cause.** A server that inherited objects could learn their namespace's name only from etcd, where room is limited and saving is late.

**Fix.** The name now lives wherever the objects do, so nobody can crowd it out, and nothing is evicted for want of one, as in [the first attempt](crowded-name-loses-objects.md).

- A shard's log has it from the round that publishes the namespace's first object there, until the last has gone. It is written as a faded tombstone, which 0.2.0 reads and drops.
- For a rebuild, a node learns it from a narrow writer's connection or from the order for a repair, keeps it in its catalogue and memory image, and gives it with its inventory.

A name proves itself, since its digest is in the key. What is left needs a rebuild, and that no holder was ever told the name: [the guide](../../docs/tenants.md#who-holds-what) says when.

**Tests.** `tests/bugs/one quota_lost_names`, also with `rebuild` and `ssd`; and `AQuotaStillCoversInheritedObjectsWhoseNamesOnlyTheFirstLeaderHeard`.
On a busy machine the `ssd` case at first failed to set itself up in 3 runs of 36, since it did not repeat a Put that was not stored. It now does.

**Cost.** Each copy of a shard, and each node, keeps a name for each namespace in which it has objects. A row of the catalogue that a narrow token wrote grows by its namespace's name, of 512 bytes
at most, and so does the memory that a node needs for each row while it starts. Speed was not measured.
