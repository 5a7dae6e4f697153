# Handovers let wishes outgrow their room

**How it showed.** With runs of 4 MiB under a quota of 72 MiB, wishes grew past three quarters of it within 20 restarts, and 16 to 48 kept keys were evicted.

**Found by** a tester of the fixes.

**Cause.** Each server granted up to its share, anew after each deal of the shards.

**Fix.** A wish must also fit in the room of the whole pool, by the servers' reports.

**Test.** `tests/bugs/handovers_overfill_wishes.py`.

**Cost.** A wish that comes while the reports are in doubt is still judged by the share alone.
