# One broken link between two servers stopped Clears and quotas

**Found by** a tester of the metadata servers.

**How it showed.** While two of three servers could not reach each other, no Clear was confirmed. A tenant at its quota held twice its limit, and a third of
its Puts were refused.

**Cause.** Both ends go on leading, but a server knew of another only what that one told it directly. A Clear, and likewise `kvtarn release`, waits for each
leader's version of the record. A quota needs each leader's usage.

**Fix.** Each frame names the servers that its sender finds silent. For a silent peer, a server sends its version, its quota report and its awaited nodes
through one that hears both (`wire::Relayed`).

**Options that lost,** on paper.

- *Have the client try each server.* It mends no quota, and with four servers none may hear all the others.
- *Relay the heartbeats and the log too.* Shards would keep three copies, but every round would depend on the relay, and its death would look like two.

**Cost.** Nothing while all links work. A server that reaches no other, and still leads, is not helped.

**Test.** `tests/bugs/broken_link_blocks_clear.py`, `broken_link_stalls_quota.py`, and `Clear.IsConfirmedAcrossABrokenLinkBetweenTwoLeaders`.
