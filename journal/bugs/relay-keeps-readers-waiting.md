# A busy relay kept all the readers below it waiting until their timeout

**Found by** the developers of readers that feed readers, and again when the small run was timed against 0.6.0.

**How it showed.** Up to an eighth of a run's restores, all of a few popular prompts, waited 40 s for their own nodes.

**Cause.** Logs of five runs showed no cycle. Most stuck fetches led to one or two live relays, which had kept them waiting for over 20 s. What those were doing meanwhile was not logged. A fetch never left a source that sent reminders.

**Fix.** A fetch leaves a relay that has sent it nothing for 10 s. Such fetches also have places of their own, for which no other node waits, since their lines have no fixed levels. **Restores still fail** in some of [the runs](../half-load-at-full-size.md#on-one-machine), now behind swamped holders.

**Tests.** `FedReaderTest.ItLeavesARelayThatKeepsItInLineForALease` and `RelayTest.NoOtherNodeWaitsForAPlaceAmongTheFetchesByBacklog`.
