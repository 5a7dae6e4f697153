# A key on stuck nodes existed for every writer, and no reader could get it

**Found by** a tester of the core.

**How it showed.** With two of eight nodes stuck, 10 of 32 keys failed every read, and every Put of them was told "exists".

**Cause.** A Put asked only whether the holders sent heartbeats.

**Fix.** By [one standing](../standing.md), a node that has been stuck for a grace period holds no key against a writer that it has failed too, unless its trials show that it still sends. The writer's word alone frees nothing, so a key still exists for a client that alone is cut off from its holders.

**Cost.** A client behind the same switch as the holders could have read the object that is replaced. Heartbeats have a new field.

**Test.** `LeaderStandingTest.AKeyIsFreeOnlyIfNoHolderCanSend`, `Standing.AnObjectStaysWhileItsStuckNodeStillSendsIt`, the simulator's check `exists`, and the mutant `stuck_node_holds_key`.
