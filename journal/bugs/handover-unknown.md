# A graceful handover could make a Put end as `unknown`

**How it showed.** Once, while a metadata server was restarted into the new release. That run's logs were not examined, so the cause is an
inference from scenarios that give the same result.

**Found by** the outside review of 3cd7f4d, in the upgrade test.

**Cause.** The leader stopped with claims still live. A publish that came just too late went to the heir, which could not tell whether it
had ever been published, and any Remove on the shard then forbade a second attempt (R3).

**Fix.** A leader lets its claims end first, and a client sends no publish to a leader that it knows to have gone.
[upgrades.md](../upgrades.md#a-handover-with-claims-still-live) says what is done about leaders of 0.2.0.

**Test.** The scenarios of `graceful_test.cc`.

**Cost.** A handover waits for live claims.
