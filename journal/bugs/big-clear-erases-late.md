# A large Clear was freed at 30 s for each million objects

**Found by** a tester of metadata and redundancy.

**How it showed.** Freeing 1.5 million cleared objects, in three copies on 48 nodes, took 43 to 83 s. The manual allows 1.5 s more than for one object.

**Cause.** Each replica takes a tombstone, a FREE and an answer: about 25 µs of leaders and nodes together, with no one hot spot. Larger steps could not have gained thirtyfold.

**Fix.** If the sweeper is still behind a lease term after a Clear or an age has called on it, the leader sends each node one `Purge`. That names what could not be leased since, and the node frees it all by itself.
The same Clear is then freed after 19 s, on four busy cores. The time grows with a node's replicas, at 4 µs each, and no longer with the pool's.

**Left.** A namespace with fewer records in a shard than one for each 32 nodes is left to the sweeper, since the messages would cost more.

**Tests.** `PurgeTest`, of the leader and of the node.
