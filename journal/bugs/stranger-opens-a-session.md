# A server of another pool could open a session on a node

Fixed in 0.6.0. `old_etcd_splits_pool` failed once in CI: all its objects were held, though etcd had lost nothing.

A server at one of the pool's addresses ran on another pool's etcd. A starting node sends heartbeats to all its addresses before it has chosen a pool, and servers took those as their own node's.
So the stranger asked for an inventory. If that request came just after the node had joined the right pool, and before the stranger's map, the node opened the session. It then reported that server's epoch to its own pool,
which took it for lost history, and held everything until `kvtarn release`. With the session open, the node would also have obeyed the stranger's verdicts, and a node's namesake in the other pool would have looked restarted.

| Build | Runs with a hold |
|---|--:|
| 6028a78c, with only `up` changed | 3 of 45 |
| de2d8e7a | 6 of 60 |
| Notebook answers name their pool. A wrong guess. | 7 of 90 |
| That, and the node ignores such a request unless its epoch is that of the node's map | 0 of 90 |

The last was only to find the cause: a new leader's request may rightly come before its map. Having each frame from a server name its pool was considered next. But lanes encode their own frames, and long ones are split.

**The fix is at the server.** It answers a heartbeat that names no pool with its map, and nothing else. A node never names a pool that it has not joined, so no other pool learns of it. A starting node sends another heartbeat as soon as it has joined, so it attaches
no later. `Restarts.NoSessionIsOfferedToANodeThatMayYetJoinAnotherPool` forces the order.
