# A node that was turned away rewrote its kept memory

A tester of the operator's tools found it. One machine of a pool of 0.5.0 got 0.6.0 too early, and then 0.5.0 again, which could not read the image any more. That lost 20 of 60 single copies.

**Cause.** A node loaded and deleted a lone image before any server had answered. At its stop it wrote a new one in its own format, or none if it was killed.

**Fix.** That short cut is gone. Every image waits until a pool has accepted the node, as others already did. It is still loaded just before it would expire.

**Cost.** Loading begins only once a metadata server answers, so after a restart of the whole pool it no longer overlaps their start.

**Test.** `tests/upgrades/test_mismatch.py`.
