# A server that some cannot reach

A metadata server that kept its peers, but lost its clients or its nodes, held its shards for as long as that lasted. Only the
servers decide who leads, and to them nothing was wrong. Since a prompt's chunks span all shards, no whole prompt restored. Every
partition in the tests had either cut a process from everything, or healed within seconds, and the fault suite excused a client
that had lost a link. The aim: restores whole again within 3 s, also for a lone client, and no caller able to move leaders to and fro.

## The options

Only the last was built.

| | Why not |
|---|---|
| A server that hears fewer nodes than its peers gives up its shards | It does nothing for clients, which send no heartbeats. |
| Callers report a server that they cannot reach, and enough reports move its shards | "Enough" must be one, for a lone client, and then one bad link moves leaders for everybody. Two callers that have lost different servers cannot both be satisfied. |
| Another server forwards each request, inside its own frames to the leader | The leader would have to take the caller's rights, tenant and protocol version on trust, item by item, and a tenant's requests would share the queue that replication uses. |
| **Another server passes a whole connection on** | It costs that server two sockets for each caller. In exchange the leader sees an ordinary connection, and none of its logic changed. |

The server in the middle holds the pool's token, so it can derive the caller's, and present that. It then copies bytes.

Two details matter at scale. A caller first asks whether the other server *hears* the silent one. Otherwise every death would have
the whole fleet open connections just as the survivors take over. And a caller pings only a server that owes it an answer, so a busy
pool sends no pings, and an idle node has every second heartbeat answered.

## A client that hears no server

It paid 1.2 s or more for every call, because each call found out anew. Now the client remembers, and keeps pinging in the background.
Noticing the recovery was the harder part, since TCP's pauses double: a connection that has been retransmitting for 3 s tries next at
6 s, and a SYN is repeated only each second or more. So a client gives up a connection after 1.5 s of retransmitting, and every
connection is opened by racing a new attempt each 250 ms against the earlier ones (`net/connect_race`). A shorter timeout on one
attempt would have been simpler, but could never connect through a queue that is longer than it.

Closing a client waited for Asio's resolver thread, and so for the name server. Names are now looked up on threads that nobody joins.

## The result

`tests/faults/partitions.py`, in network namespaces on a busy machine, one run of each.

| | Before | After |
|---|---|---|
| A server loses the client: until a prompt of 48 chunks restores | never | 0.4 to 0.8 s; 0.9 s for a new client |
| A server loses the nodes | all five absent, and no restore whole after that | none absent, and no call failed |
| A client hears no server: its slowest call after 3 s | its whole timeout | 4 ms |
| Until it restores again, after three cuts | 1.38, 0.49, 0.55 s | 0.04, 0.004, 0.19 s |
| Closing, while a name server that is given 60 s is silent | 60 s | 1 ms |

A client whose only address is that of a server that it cannot reach has no way to learn of the others. Give it several.

## A rack that clients cannot reach

The opposite cut: a rack keeps the metadata servers, and loses the other racks. Its nodes are present, so leaders go on choosing them.
A Put waited 1.5 s for a silent node, and then tried another, which was often in the same rack. The client forgot both after 1.5 s
more. Pieces make it worse, since an object then has a piece in nearly every rack.

| | Why not |
|---|---|
| Leaders stop using a node that enough clients report, as they do with a slow one | The clients inside the rack blame everybody else, and are as right as the others. A mark is also limited to one node in eight, and a rack may be more. |
| Nodes probe each other, and leaders work out the sides | The cost grows with the square of the fleet, and it says nothing of a client's own link. |
| The client remembers a failure for longer | Each time that it forgets, a Put pays 1.5 s. And after the cut has healed, the rack stays idle for as long. |
| **The client remembers until a probe succeeds, and its claims say so** | No call pays twice, and no client can steer another's Puts. The price is one wait of 1.5 s for each client. |

Only the last was built. The leader avoids the whole rack of a node that it hears and the writer does not, because a rack has more
nodes than a Put has attempts. A dead node does not condemn its rack, since the leader does not hear it either.

Without rack labels there is nothing to infer. With 6 of 24 nodes cut off, the simulator's first publish ran out of its 5 s, at 1.5 s for
each round of discoveries. So once a call has met one silent node, it gives the others half as long.

`tests/faults/partitions.py` cuts two of five nodes off for 15 s, in network namespaces on a busy machine. With pieces and with two whole
copies alike, one publish took 1.5 s, no other took over 1 s, and none of about 850 Puts failed. `status` named the rack, and Puts used it
again within 0.6 s of the healing ([results](results/partitions.jsonl)). Before, with whole copies, four of five publishes took over a
second, up to 4.6 s, and `status` named nothing.
