# How an object is aged

An operator could not promise that nothing older than a day is read. No object had a date, and no server read a wall clock.
The date must outlive a stop of every process, so some wall clock is needed, and every replica must carry it.

## Where the date lies

None of the others was built.

| Option | For | Against |
|---|---|---|
| A field of `Object` | Plain | The index's row is 128 bytes with about ten bits to spare. Tickets' proofs, the catalogue and each node's records would grow too. |
| A generation every so often, and a Clear of the old ones | Reuses Clear | It writes to etcd for ever, is coarse, and stops when etcd does. |
| Nodes age their own replicas | No leader's work | A repair would make an object young, and every node's clock would matter. |
| **In the object's id** | Ids already followed a clock, travel with every copy, and are under the ticket's proof. No stored row changes. | Ids must stay unique without their random start. |

Nanoseconds alone would not have been unique: a server that adopts a peer's time issues that peer's last id. So an id has microseconds, and its shard.
Earlier releases never set an id's top bit, so their objects are known to have no date. They count as too old, since any other guess could break the promise.

## Whose clock

If each leader read its own wall clock, a failover to a slow one would revive objects, and a step back would put ids out of order. So the servers share a calendar that only goes forward.
The price is that one clock which jumps ahead expires objects early in the whole pool. That loses only what can be computed again.

## What the simulator found

In 10 of the first 878 seeds, a Put that took longer than the greatest age was told "stored", though nobody could ever read it. Such a publish is now rejected.
