# A Put across a release made a second winner

Found by a tester of the metadata service. A slow Put of one key replaced a member of a run that had just been released.

**Cause.** The publish had its own test of a vacant key, which saw no member for a single key.

**Fix.** It asks `Claims::IsVacant`, which is made of the tests that the claim uses.

**Test.** `tests/bugs/put_displaces_released_member.py`.
