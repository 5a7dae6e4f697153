# Readers of one SSD blocked each other

Of 400 readers of different objects on one node's SSD, 301 got nothing. The outside review of 3cd7f4d found it.

**Cause.** A read took its first buffers, and then waited for a turn on the link. Once those who waited held all 96, those with a
turn could not get their next.

**Fix.** Reads that wait for a turn may hold half of the buffers between them. Any other gives its buffers back, and reads again
once it has its turn. Always taking the turn first would have left the link idle whenever the disk is slow.

**Test.** `tests/bugs/ssd_readers_deadlock.py`: all 400 got their objects, in 7 s.

That was not the whole cure: see [the line for the buffers](ssd-line-taken-for-death.md), whose fix replaced this count of buffers.

**Cost.** When many reads wait for the link, the start of each may be read from the disk twice. Not measured.
