# A reader that took no answers held all of an SSD's buffers

**How it showed.** A read-only token asked for short ranges on many connections, and read none of the answers. Another tenant's restores from SSD stopped.

**Found by** a tester of the fixes for tenants.

**Cause.** An answer keeps its buffer until the kernel has taken it, and nothing bounded how many buffers one token had.

**Fix.** A read needs [one of the drive's places](ssd-line-taken-for-death.md) first. A narrow token gets another only while it holds fewer than
are free. So one token gets half, the next a quarter, and it takes six to hold them all. No tenant gets more than three quarters.
The reads that wait because of this do not count against others' restores, when the node decides which to turn away. At first they still made
the drive count as behind, and a tester had 8 of 8 restores turned away from a slow one.

**Test.** `tests/bugs/ssd_buffer_hog_unread.py`, and `NeitherATokenNorATenantHasThemAll` and `ALineForPlacesShedsOnlyThoseWhoWouldJoinIt`.

**Cost.** One narrow token has at most 16 reads under way on a drive. Not measured.
