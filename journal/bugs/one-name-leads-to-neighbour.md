# Callers that knew a pool by one name acted on a neighbouring pool

**How it showed.** One name had three metadata servers, and the first restarted with the `--etcd` of another live pool. 5 of 5 Removes by that name were confirmed
and removed nothing. `clear` emptied the neighbour, and a new node joined it. With an empty etcd, no new caller reached the pool at all.

**Found by** two testers of [the fix for a wrong `--etcd`](wrong-etcd-confirms-removes.md).

**Cause.** A dial went on to a name's next address only if the handshake failed. So the caller heard only the stranger, and `PoolChoice` concluded
that the stranger's pool had answered at all of its addresses.

**Fix.** After a handshake, the shell tells the caller the name's addresses (`Actor::Dialled`), and `PoolChoice` counts each. If the first answer leaves
the choice open, or takes over 100 ms, the caller asks the others. They are written `IP@HOST:PORT`, so that TLS still checks the name. Commands and surveys do the same.

Three options lost, on reading and without a trial.

| Option | Why it lost |
|---|---|
| Replace the name by its IP addresses at the start | Certificates list names. A name may not resolve yet, and its addresses change. |
| Let a server with a rival say so in its handshake, and dial on | It does nothing for [a stranger with no rival](unreached-stranger.md). |
| Count IPv4 and IPv6 addresses together | A server with both would count twice, and a family without a route would delay every new client. |

**Cost.** If the map has the servers under other names, a new caller needs a second answer, and keeps an idle connection to each further address.
A first server that refuses the caller's token still speaks for the whole name. No message changed.

**Tests.** `one_name_leads_to_neighbour`, `one_name_wrong_etcd` and `unreached_stranger name` in `tests/bugs`, and `tests/unit/wire/meant_pool_test.cc`.
