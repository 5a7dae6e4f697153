# Two stalled requests made `kvtarn.serve` answer 503 to everybody

**Found by** a tester of [the bound on its memory](serve-took-all-memory.md), which caused it. Two callers announced 20 MiB each and sent nothing. Then 10 of 10 small probes failed.

**Cause.** A body took all its room before a byte had come, had no deadline, and small bodies needed the same room.

**Fix.** A body's first 64 KiB need no room. Once more has come, it takes room for all of itself, and the rest must come within 10 s.

At first it took room as its bytes arrived (8aba99e9). A tester of that sent 48 bodies of 2 MiB at once: each held a part and waited for more, and as few as 1 of 240 probes hit.

**Test.** `test_bodies_that_stall_hold_up_no_other_request`.

**Cost.** Up to 32 MiB more for 256 connections, and a 408 for a large body on a slow link. A holder of a token who begins two bodies of 20 MiB and then stalls still keeps out other bodies over 64 KiB, for 10 s each time.
