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

## Eight tokens

Eight tokens stopped no restore, but they slowed it. The test judged that against one first restore, which took from 22 to 141 ms.
It now lets the demotions end, and takes the second shortest of four restores both before and during the attack. The limit is still ten times.
These are from four cores of a busy machine, and some are from before that pause was added:

| Attacker | Before, ms | During, ms |
|---|---|---|
| None | 23 | 15 |
| One token | 22 to 32 | 17, 23, 27, 28, 29, 71 |
| Eight tokens of the victim's tenant | 18 to 128 | 47, 55, 67, 105, 109 |
| The same, from another process and core | 21, 27 | 143, 117 |
| Eight other tenants | 18 to 44 | 25, 124, 199, 214 |
| The same, from another process and core | 16, 31 | 42, 95 |
| The same, and paused while the victim reads | 31, 44 | 23, 133 |

So the slowdown is real. We had guessed that it was the attacker's use of the cores, or of Python's lock. But in the last row five of eight restores took over 100 ms,
while the six nodes used at most one core. That suggested a timer.

**Cause.** It was the node's tick. When no place was free, `ReadPlaces::Next` tried only the party whose turn it was. If that had its share, nobody got a place until the next event.
The hoarders cause no events, so the victim waited a tick of 50 ms for each of them.

**Fix.** If that party can take no place, the one with the fewest is tried too.

**Test.** The cases `crowd` and `tokens`, and `PartiesThatHaveTheirShareHoldUpNoneThatLacksIts`. On three busy cores, `crowd` went from 61 to 266 ms without the fix, and from 75 to 70 ms with it.
