# Readers of one SSD blocked each other

Of 400 readers of different objects on one node's SSD, 301 got nothing. The outside review of 3cd7f4d found it.

**Cause.** A read took its first buffers, and then waited for a turn on the link. Once those who waited held all 96, those with a
turn could not get their next.

**Fix.** Reads that wait for a turn may hold half of the buffers between them. Any other gives its buffers back, and reads again
once it has its turn. Always taking the turn first would have left the link idle whenever the disk is slow.

**Test.** `tests/bugs/ssd_readers_deadlock.py`: all 400 got their objects, in 7 s.

**What is left.** Once, with every core busy, 30 of the 400 gave up. The likely cause, not confirmed, is that a read still ends after 2 s
without a buffer, even while others get on. So the case is listed as open at times.

**Cost.** When many reads wait for the link, the start of each may be read from the disk twice. Not measured.
