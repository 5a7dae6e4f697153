# A shared restore did not wait for its own client's Put

**How it showed.** A client began a publish behind a `prefix`, and at once restored those keys with `wait`. A plain restore got all the chunks in eight tries, and one through shared buffers got an eighth of them.

**Cause.** A lookup can reach the leader before the Put's claim. A plain restore allows for that, since it knows its client's open Puts. A shared restore begins with a lookup call, which did not.

**Fix.** A lookup's miss counts as `being_written` if its client had a Put of that key open when it asked.

**Test.** `tests/bugs/shared_wait_misses_own_put.py`.
