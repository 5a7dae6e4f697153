# Wanted publishes with a long timeout made restores time out

**Found by** a tester of the new order of Puts, before its release.

**How it showed.** Eight servers each published 60 MiB over 80 Mbit/s with a timeout of 60 s, and a reader missed each prompt. All restores of another prompt then timed out. Without the miss they took 1.4 s.

**Cause.** A wanted publish's head start was capped at a third of its own timeout, which no restore of 5 s could wait out.

**Fix.** It is also capped at a third of the timeout of its client's recent restores, or of the default. The restores then took 1.0 to 1.5 s. **It remains** where the writers' own restores have far longer timeouts than other clients' of that token. A cap by the waiting restore's deadline needs one order among a server's processes that knows deadlines, and was not tried.
A fixed cap at a third of the default timeout would pass the test, but was not taken: on slow links [half of the head start cost hits](../writers-share-a-prompt.md), and more hurried readers would still starve.

**Tests.** `tests/unit/client/restore_timeouts_test.cc` has the rule, though not its use. `tests/bugs/wanted_publish_starves_restores.py` shows what remains.
