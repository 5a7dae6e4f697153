# A publish of 16,384 keys collapsed under its own claims

**How it showed.** Behind a link of 10 Mbit/s, one publish of 16,384 tiny objects stored under 90 of them in 30 s. In calls of 1,024 they took 7 s. A busy processor did the same at times.

**Found by** the check of the promises (D25).

**Cause.** A call claimed all its keys at once, and renewed each claim four times a second. Once a round of renewals took over a second, the claims lapsed, and their Puts began again.

**Fix.** A call has at most 1,024 Puts under way. If that many in a row find no metadata server, the rest are refused too. Without that, a tester of this fix saw such a call fail after 2.5 s in place of 1.2.

**Tests.** `tests/bugs/big_publish_lapses.py` and `big_publish_fails_late.py`.

**Cost.** A larger call needs a few more round trips. Many large calls at once can still swamp a slow link, and are then refused.
