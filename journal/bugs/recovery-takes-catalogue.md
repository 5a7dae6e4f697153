# A recovery left files that were root's, or not durable

**How it showed.** `recover --from-ssd`, as root, left a damaged catalogue rebuilt as root's. By the code, a power cut could also undo `ReplaceFile`, or bring back the salvage file.

**Found by** the review of 0.4.0, as a lead.

**Cause.** The rebuilt catalogue is a new file. Nothing synced the folder after the rename or the removal.

**Fix.** The new catalogue gets the old one's owner. Both folders are synced.

**Cost.** One more fsync for each small file.

**Test.** `tests/bugs/recovery_takes_catalogue.py`. No test cuts the power at those points.
