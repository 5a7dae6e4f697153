# What landed after a token had changed was never erased

A tester of near copies found it. An engine's token got other rights during a restore. 45 s after a later Clear, the old token's region still had up to 43 MiB of those bytes.

**Cause.** The rank hung up on the old region and went on filling its slots. The keeper takes a hang-up for the end of all writes, so it wiped them once, too early. The same happened when a rank moved from its group to the node, and when the node sent ranks away.

**Fix.** A slot holds its keeper's link, and the rank hangs up only when it has released its last slot there. Either side parts by closing one direction.

**Tests.** `test_what_lands_after_a_token_has_changed_is_erased`, `Near.ARankThatLeavesItsKeeperHoldsItsSlotUntilItHasLanded` and `LinkTest`.
