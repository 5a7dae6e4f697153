# A server with a wrong `--etcd` that no other reached passed for the pool

**How it showed.** One of three metadata servers restarted on an empty etcd, where the other two could not reach it. 6 of 12 keys were read after a confirmed Remove,
and 3 of 3 new nodes joined the stranger. With the other two dead, it confirmed every Remove.

**Found by** the developer of [the fix for a wrong `--etcd`](wrong-etcd-confirms-removes.md), as a limit of that fix.

**Cause.** Only the real servers' heartbeats told a stranger that it had a rival. A caller took the first map without one, though that map had only one of its three addresses.

**Fix.** A pool *has* an address if it has answered there, or lists it and has nodes. A caller takes a pool at once only if it has most of the caller's addresses.
Otherwise it asks them all, and takes the best claim once each has answered, failed or had its time. Only a node takes a pool that has no nodes and under half of the addresses.

To wait for every address lost, since one hung server would delay every new client. A majority costs nothing with the usual list, and one more answer with aliases.

**Cost.** If half of a caller's addresses or more are silent and not in the map, its first call waits 0.5 s, or 2 s if the pool has no nodes. A command waits
for each such address as long as for any server. A pool without nodes serves no client or `clear` whose addresses are mostly stale.
As before, a node sends heartbeats to its seeds before it has chosen, so a stranger lists it as up for a moment.

**What this left open.** If a node starts while it can reach none of the real servers, it joins the stranger. Clients then take that pool too, as they would a neighbour's
that has nodes. They see one server with nodes and two dead addresses. So do the callers of a pool that has retired two servers, or whose first server has only just started.
To refuse it would shut them out, as `neighbour_shuts_pool stale` showed of an earlier fix. Only a pool's name among the caller's settings could tell these apart.

**Later.** Such callers still read from the stranger, but [can no longer change it](../changing-a-pool.md).

**Tests.** `tests/bugs/unreached_stranger.py` and `tests/unit/wire/meant_pool_test.cc`.
