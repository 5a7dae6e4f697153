# A publish that ran to its deadline made no wish

**How it showed.** 18 keys were reported as stored with `keep_for=3600`, and all were evicted.

**Found by** a tester of the clients.

**Cause.** The wish had the publish's own deadline, so it had expired before it was sent. A cancelled publish lost it too.

**Fix.** The wish has at least 5 s of its own. The caller is still answered by its deadline. Ending the publish early, to leave time, would have refused Puts that succeed now.

**Test.** `tests/bugs/keep_for_skipped.py`.

**Cost.** Such a wish may be granted just after the call has returned.
