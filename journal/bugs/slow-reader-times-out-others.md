# One reader behind a bad link timed out the other readers of a prompt

**Found by** a tester of the data path. No release had this bug, which came with [readers that feed readers](../readers-feed-readers.md).

**Cause.** Later readers hang below that reader's node, and nobody judged a relay that talks and does not deliver. A child cannot tell a relay that waits for its source from one whose own link is the trouble. It must not leave the first kind, since every way out leads to the holder.

**Fix.** The relay can tell, so it judges. If a fetch waits for its own link and not for its source, and its backlog would take over half of the reader's time at the pace that it really keeps, it sends the reader on after a fifth of that time.
Its outbound line would hold up that answer too. So a child also leaves, after two fifths, if it would miss its deadline by staying.

Twelve sound servers read beside the bad one, on busy cores. Each figure is one run.

| The bad link | Failed before | With the relay's rule | With both |
|---|--:|--:|--:|
| A tenth of the rate | 65 of 72 | 0 | 0 |
| A quarter | 18 of 72 | 0 | |
| Drops large packets | 11 of 120 | 1 | |
| A twentieth, outbound only | 36 of 60 | 18 of 72 | 0 |

With three quarters of the time in place of half, a quarter of the rate still failed 11. Leaving a relay that trickles did not help, since its reminders hide that.
Measured rates lost as a sign: they are the best of late, and need 2 MiB to change.

**Tests.** `FeedingReaders.ARelayWhoseOwnLinkBringsNothingSendsItsReadersOn`, `FedReaderTest.ItSendsAReaderOnOnlyIfItsOwnLinkIsTooSlowForIt` and the one after it.
