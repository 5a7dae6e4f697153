# A removed member of a run could be fetched

**Found by** a review of what the docs call limits. A read-only token that was made after the Remove looked up another member, and read the whole replica.

**Cause.** Nodes are never told that a member was dropped, and gave any range to a token for the namespace.

**Fix.** A hit of a run names its live members, and for a narrow token the server signs that as a *pass*. A node, as holder or as relay, demands passes for
every member in the range. The client keeps each chunk's own pass, so a Remove in mid-restore cannot fail a read that is under lease.
A pass whose pool token has been withdrawn gets "busy", and not a hang-up, so the client looks the key up again.

| Option | Why it lost |
|---|---|
| Tell the nodes | The word must wait for leases, outlast a failover, and reach every later repair, change of tier, relay copy and restarted node. |
| Give a pass a term | A slow restore could then fail. And it hides nothing: the holder could have fetched those bytes at once, and they never change. |

**Cost.** For a narrow token, one MAC for each hit of a run and one for each range read, and about 30 bytes in each. The time was not measured.

**Test.** `tests/bugs/removed_member_is_fetched.py`, with a true pass, none and a forged one, at a holder and at a relay.
