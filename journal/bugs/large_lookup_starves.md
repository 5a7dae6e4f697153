# A lookup of over 8,192 keys starved behind small ones

**Found by** reading the code, and shown by a unit test.

**Cause.** Such a call asks alone. Once it had waited 100 ms, the line served its newest call first, and chose anew at each turn. So small calls kept passing it, even on idle servers.

**Fix.** A call whose turn has come keeps it until there is room.

**Cost.** Later calls wait for it: up to 100 ms for the room, and as long again for its answers.

**Test.** `CallLine.ShortAndLongCallsDoNotWaitForOneAnother`.
