# A client remembered only 32 nodes that it could not reach

**Found by** a tester of the clients.

**How it showed.** Cut off from 45 of 100 nodes, it still had 52 of 64 publishes late after a minute.

**Cause.** The client, the claim, an heir's warning and the report each kept 32.

**Fix.** They share one bound of 1,024, and a warning no longer shortens the writer's own list.

**Cost.** Such a client's claims grow by about 20 bytes a node.

**Test.** `Standing.AClientLearnsToGoRoundManyNodes`.
