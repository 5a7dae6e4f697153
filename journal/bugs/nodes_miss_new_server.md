# Nodes never found a server that had only just joined

**Found by** a tester, as a lead.

**How it showed.** The only server died just after a second had every shard. No node ever reached the second.

**Cause.** A node got the new map only in answer to a heartbeat, up to 250 ms later. A small pool is copied sooner.

**Fix.** A server sends the map to its nodes as soon as it lists a new address, as it already did to its clients.

**Cost.** None. A node that is cut off for all the time in which both servers run still needs the new one in its `--address`.

**Test.** `tests/bugs/nodes_miss_new_server.py`.
