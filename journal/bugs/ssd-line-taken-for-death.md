# Readers in line for an SSD gave up

**How it showed.** Once, with every core busy, 30 of 400 Gets from one SSD returned nothing, long before their timeout. With a drive of 100 MB/s,
243 of 400 did. docs/ssd.md says that a Get is never turned away.

**Found by** the project's own test of [the deadlock of an SSD's readers](ssd-readers-deadlock.md).

**Cause.** Every read queued for each of its buffers, also in mid-answer, behind all the others. Meanwhile the node said nothing. After 1.5 s
the reader took it for dead, and after 2 s the node took its own disk for stalled.

**Fix.** A read needs one of 32 places before it takes a buffer, and as many buffers are reserved (`node/ssd/read_places.h`). So the only long
wait comes before the answer, where the node can remind the reader that it is in line. That wait is ended only if the drive delivers nothing to anybody for 2 s.
The reminders stop after half a second of that, or they would keep readers at a drive that has hung.

**Test.** `tests/bugs/ssd_readers_deadlock.py slow`, and `AReadWaitsInALineThatMovesAndIsToldBusyInOneThatDoesNot`.

**Cost.** Reading ahead has 64 buffers of a drive's 96, where it had 84. Not measured.
