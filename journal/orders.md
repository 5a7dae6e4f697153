# Drains and retirements are orders in etcd

## The problem

What an operator wanted of a node lived in four places: the node's process, each metadata server's memory, the servers' news to each other, and the list of nodes in etcd.
None had a date. So [a paused server missed a retirement](bugs/retirement-missed.md), and [a recovery resumed a cancelled drain](bugs/recovery-resumes-drain.md).

## The options

Only the last was built. The others were argued, and none was timed.

| Option | Verdict |
|---|---|
| Date the servers' news | A command is then still confirmed before any disk has it. |
| A key for each node, beside the record | Those keys are written without comparing, so a late write could undo a later order. Servers read them only every five minutes. |
| The node keeps its order on its drive | A node may have no drive, and a dead node cannot be told. |
| **A field of the pool's record** | Swaps put the orders in sequence, servers pass the record on at once, and notebooks carry it. |

The map lists the draining nodes, so a node obeys the newest map that it has, and needs no message of its own. That deleted the `Drain` request to a node,
`drain_unknown`, `resume_drain`, the news of retirements, and the drain's note in the list of nodes.

It has two costs. `drain` and `retire --dead` now need etcd. And a node hears of its order with its next heartbeat, where it used to be told at once.

That a drain has *finished* is something seen, and not something wanted. So the servers still tell each other that.

## How an order ends

An operator replaces or cancels it; or its node has been away for an hour; or a retired node returns; or, for a drain, etcd loses history.

The first idea was that any heartbeat ends a retirement. But a server that was paused reads the dead node's last heartbeats afterwards, and would erase the order for everyone.
So the heartbeat must name a map at least as new as the order. The mutant `old_heartbeat_ends_retirement` is that first idea.

A drain that an earlier version noted in the list of nodes becomes an order, but only while the pool has never had an order or a hold. So that note cannot undo anything later.

## What failed

A request acts only if no order has changed since its sender looked. The simulator's operator sent each retirement once, so of two at the same moment one was lost, and
`Restarts.AFragmentWhoseNodesWereRetiredDoesNotShutTheGate` failed. It now asks again, as the command does.

With the news of retirements, the line went that took a drain's end from the first report of a node. `Fleet.ARetirementOutlivesEveryServerThatHeardTheNode` caught that.
