# How an object is aged

Shipped in 0.6.0. An operator could not promise that nothing older than a day is read. No object had a date, and no server read a wall clock.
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

| Option | What goes wrong |
|---|---|
| Each leader's own wall clock | A failover to a slow one revives objects, and a step back puts ids out of order. |
| A shared calendar that follows the furthest wall clock (b32ecbc) | One clock that jumps ahead expires every aged object, and the calendar never comes back. It is now the mutant `one_clock_moves_calendar`. |
| Monotonic clocks alone, after the start | The time in which the machines are suspended is never counted. |
| The median of the nodes' clocks | Not built. It would also cover a pool with one metadata server, but needs a field in every heartbeat, and nodes that run before the first leader. |
| **A shared calendar that two machines' clocks must both have passed** | A server that starts alone has only its own clock. |

The last needs no table of peers: a server raises its calendar to the lesser of its own clock and a peer's, and passes the result on.
Servers on one machine count as one clock, since `kvtarn up` would otherwise have three votes for one jump.

A date that is heard is applied at the end of the turn. b32ecbc used the turn's beginning, which can precede the frame's arrival. A pause between the two would have
put the calendar ahead by its length, for good. That was found by reading.

## What the simulator found

- In 10 of the first 878 seeds of b32ecbc, a Put that took longer than the greatest age was told "stored", though nobody could ever read it. Such a publish is now rejected.
- With all servers restarted and one clock a day ahead, the first version of the rule of two still expired everything. A new server sends a heartbeat to its predecessor, which had its own address.
  So it heard its own clock, and took that for a second. It now hears only frames that are meant for it (`MaxAge.NorWhenAllServersRestartTogether`).

## What is left

- The calendar is not stored. If it has run ahead of the wall clocks, and all servers then restart, objects last longer by that lead.
