# Idle clients took a node past its bound on memory

A tester of limits found it. Beside 1,600 idle clients a node of 256 MiB grew by 206 MiB, to 94 MiB over its bound.

**Cause.** Each link kept a buffer of 1,024 notes, which nothing paid for.

**Fix.** A link waits with room for eight, and takes a larger buffer only while more have come. That node now grows by 7 MiB.

**Cost.** Two more system calls for a batch of eight notes or more.

**Tests.** `LinkTest.AnIdleOneTakesLittleMemory` and `LinkTest.NotesArriveWholeHoweverTheirBytesAreCut`.
