# A late metadata server keeps its shards

## The problem, and how we knew

A server was replaced if its round trips had taken over 60 ms for 3 s, while another's had not. Behind racks' uplinks with queues of 200 ms, that is any server whose uplink is the full one.
The failover ends Puts in mid-copy, leaves each shard two copies, and later sends all shards over the same uplink again.

## Options

Only the last was built.

| | Why not |
|---|---|
| A longer time, or a higher mark | Congestion can last for any time, and queues have any depth. |
| Tell a queue from a bad link by its jitter | A bad link is a full queue too. |
| Replace a late server only while the nodes are prompt | It needs a new measure in every heartbeat, and fails when only clients share the server's link. |
| Replace only one whose own turns are slow | The others would inherit the load that made it slow. |
| **Only silence replaces a server** | |

A late server still gets no new copy and no new shard. So one that restarts behind a bad link stays out, as before. A backup that holds up a round for 900 ms is still dropped.

## The result

There were 36 servers in six racks, with uplinks of 80 Mbit/s and the metadata servers in three of the racks. Each cell is one run, with a peak of 25 s, on four cores that were shared with compilers.

| Seed; offered, of what the uplinks carry | Replaced a sound server: 0.5.0 | Now | Restores failed: 0.5.0 | Now | Median, ms: 0.5.0 | Now |
|---|---|---|--:|--:|--:|--:|
| 1; 0.78 | no | no | 3.1% | 6.0% | 1,846 | 1,909 |
| 2; 0.78 | no | no | 0.5% | 1.0% | 1,320 | 1,604 |
| 3; 0.69 | **yes** | no | 2.2% | 0.3% | 1,985 | 1,598 |
| 4; 0.84 | **yes** | no | 10.2% | 5.8% | 1,962 | 1,882 |
| 5; 0.74 | **yes** | no | 0.3% | 0.5% | 1,149 | 1,171 |

The first two rows show the noise, since the rule did not fire in them. Four more runs, up to 1.41 offered and with queues of up to 600 ms, replaced no server and dropped no backup.
In the unit tests, a server that is 400 ms late is still replaced on time once it is killed, paused or cut off.

## The cost

Every round waits for every backup. So one server behind a lasting bad link now slows every lookup by its round trip, where it was left out after 3 s. The others log that once a minute, and an operator can retire it.

Silence still replaces a server, whatever its cause. [On overloaded machines that dropped packets](sixteen-racks-again.md#what-is-still-wrong), that happened to sound ones. Waiting while a third server
still hears it might help. That was not built, since it would put a further heartbeat into the 0.35 s that a failover is promised in.

## Too late to be of use

With only that rule, a server whose round trips took 0.7 s kept its shards, and a third of all Puts ended as "unknown" for good (`late_server_fails_puts`). Its claims lapsed before their writers could publish. At 0.4 s none failed.
So the old rule is back, with its mark at half a claim term. Queues of 200 ms each way stay under that. Deeper ones can still depose a server, which by then stores nothing.

That mends the case `later`. The first case stays open: its relay delays only the connections that others make, so the peers see 0.36 s and clients 0.7. A mark of 0.3 s would pass it,
and would depose servers behind queues of 200 ms again.
