# A server of another pool can open a session on a node

Open. `old_etcd_splits_pool` failed once in CI: all its objects were held, though etcd had lost nothing.

A server at one of the pool's addresses runs on another pool's etcd. A node that has just joined the right pool sends it heartbeats, and takes it for a stranger only once it has seen its map.
If its request for an inventory comes first, the node opens the session. It then reports that server's epoch to its own pool, which takes it for lost history, and holds everything until `kvtarn release`.

| Build | Runs with a hold |
|---|--:|
| 6028a78c, with only `up` changed | 3 of 45 |
| de2d8e7a | 6 of 60 |
| Notebook answers name their pool. A wrong guess. | 7 of 90 |
| That, and the node ignores such a request unless its epoch is that of the node's map | 0 of 90 |

The last was only to find the cause, and was not kept: a new leader's request may rightly come before its map. A fix should have each frame from a server name its pool.
Whether the stranger could also have replicas freed in that moment has not been checked.
