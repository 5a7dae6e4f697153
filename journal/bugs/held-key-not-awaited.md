# A restore did not wait for the Put that replaces a held object

**Found by** the check of clients' records against the promises. During a hold, a restore with `wait=10` missed after 0.01 s, while a Put of its key was under way.

**Cause.** The miss of a held object never said `being_written`. **Fix.** Every miss asks the claims in the same way.

**Test.** `tests/bugs/held_key_not_awaited.py`. It costs nothing.
