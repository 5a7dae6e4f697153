# One slow reader had every other tenant's restores turned away

**How it showed.** One narrow token read at 2 MB/s from an otherwise idle node. After 9 s, all 161 restores of another tenant ended as `overloaded`. One writer at 1 MB/s had all of that tenant's Puts refused.

**Found by** a review of the admission rule, and then on real processes.

**Cause.** Bytes waited for the window, so the gauge took the peer's pace as the link's proven rate, and forgot better ones in 4 s. At half of that rate no other job would end in time.
A job that is turned away moves nothing, so nothing ever corrected the rate.

**Options.** With one peer, a slow peer and a slow link look alike, so somebody has to be let in to find out. Letting in each token's first job wastes the link when many tenants come at once.
One trial job a second can be used up by a second token of the attacker. The best rate ever is not enough alone, since a node that has just started has none. These three were judged on paper.

**Fix.** For its first 250 ms in a line that holds other tokens' bytes, a token is judged by the best rate ever, which starts at 1 Gbit/s. Its own ranges then correct the gauge.
Beside the slow reader, the victim's median restore took 13.0 ms, against 12.5 ms alone.

**Test.** `tests/bugs/slow_peer_sets_rate.py`, also with `warm` and `puts`.

**Cost.** On a link that really is slower than that, the first jobs of a token can be let in and then miss their deadline.

**Clients that share a token** were at first not kept apart. Now a peer that joins up to three others is judged in the same way (`ASlowWriterDoesNotHaveOthersOfItsTokenTurnedAway`).
Doing so for every new peer would leave a node behind a slow link, whose many clients are all new, turning nobody away. So four slow clients of one token, with no quick one beside them, still set the rate.
