# One late transfer fails whole relay trees for 3 s

**Found by** a reader of the code, and then counted by the developer who measured the main job.

**How it showed.** In one small run with no fault, relays left live sources 550 times and gave up 68 fetches. After a holder had paused for 0.7 s, every piece that a relay needed from it failed for 3 s more, in any prompt.

**Cause.** A relay cancelled a source that was late, and the mover reported that as `BROKEN`. The relay then passed that node over for 3 s. If it was the last source, the relay answered `NO_REPLICA` without trying,
and its children passed that down the tree. Most of those sources were not even late: their reminders were in the queues of full links.

**Fix.** A cancel ends as `CANCELLED`. Sources are ranked and never banned, by [the policy that readers and repairs use](../failed-fetches.md). A relay bears as much silence as its live sources have lately kept.

**Tests.** In `tests/unit/node/relay_test.cc`: `AHolderThatPausedForOnePieceIsStillAskedForTheNext`, `SourcesThatHaveFailedComeLastAndTheOldestFailureFirst`, `OneSilentParentDoesNotLengthenTheWaitForItself`,
`StaysWithAParentThatHasOnlyASmallShareOfABusyLink` and `BearsLongerSilenceOnlyWhileLiveSourcesHaveLatelyKeptSome`.
