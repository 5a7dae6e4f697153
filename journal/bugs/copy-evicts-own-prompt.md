# A reader's copy can evict the head of the prompt that it is reading

**Found by** a tester of room for copies.

**How it showed.** In a full pool whose other objects had all just been looked up, two ranks restored one prompt. In 2 of 5 pools its first run was evicted.

**Cause.** Probably that the leader declines every leased victim, so that the node goes on to the one object without a lease.

**Fix.** None yet. A copy, unlike a Put, could do without the room.

**Tests.** None yet.
