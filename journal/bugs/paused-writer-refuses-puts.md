# Idle nodes refused everybody's Puts for a second after a writer was paused

**Found by** the check of clients' records against every promise.

**How it showed.** A writer was paused with 4 s of bytes left for most nodes. For 1.2 s, most Puts of ten bytes with 5 s to spare were refused, and often the one that inherited its key.

**Cause.** Admission counted all of the writer's unsent bytes as ahead of a newcomer, until its flows were ended.

**Fix.** A writer that owes late ranges and has moved nothing for 250 ms is silent. Its jobs have no backlog until it moves a byte.

**Test.** `Window.APausedWritersBytesAreAheadOfNobodyUntilTheyMoveAgain`.
