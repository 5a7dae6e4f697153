# A restore timed out on relays that had no memory, while its holders were well

**How it showed.** Every drive lagged, so nodes could free no memory. About ten readers wanted one chunk of 5.9 MB, and two timed out after 5 s.

**Found by** `tests/faults/run --pool ailing --seed 175731573201030` (`saved`), on a very busy machine.

**Cause.** A relay waits a second for memory before it refuses. Its reader then asks for another relay, three times, and is offered the parity's too.
The nodes' logs show one refusal of that chunk's piece after another, 1.1 s apart, until the deadline.

**Fix.** A read that is refused by relays at two times, half a second or more apart, goes to the holders. Refusals that come at once still get three tries.
A shorter wait at the relay was not tried: it would change every crowd on a full pool, which needs measuring.

**Tests.** `RestoreCallTest.GoesToTheHoldersOnceTwoRelaysInTurnHaveFoundNoMemory` and `SparesTheHoldersWhileRelaysRefuseAtOnce`.

**What is left.** Each object finds out for itself, which takes about 2.2 s, and only 32 pieces are asked of relays at a time. So a long prompt can still run out of time in such a pool.
