# A second restart during a mismatch lost kept memory

**Found by** a tester of [the fix that has an image wait during a mismatch](mismatch-rewrites-memory.md).

**How it showed.** Upgraded nodes met a metadata server of 0.6.0, and waited. They were stopped again 23 s into a term of 30 s, and started 9 s later. All 40 objects were lost.

**Cause.** A node that stopped left a waiting image alone, so the first stop's term went on running.

**Fix.** If only the protocol has held an image back, and over half of its term has passed, a node that stops loads it and saves it again. To renew it always would bring back the first bug,
and the term cannot be changed in place, since the earlier release's process deletes the image by its own clock. Images that may be a namesake's, or that need another token, are still left alone.

**Cost.** A rollback after half of the term finds the image in the later release's format, which matters once the formats differ.

**What is left.** An image of the present format does not wait at all. With an earlier one, a node that stops in the first half keeps the first stop's deadline, and so may have only half of `--keep-memory` to return.

**Test.** `test_a_node_that_is_turned_away_renews_an_image_late_in_its_term` in `tests/upgrades/test_image_term.py`. The test after it shows what is left, and is expected to fail.
