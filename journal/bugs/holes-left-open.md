# Two holes that are still open

**Found by** a review of what the docs call limits. The options below were weighed, and none was built.

## A removed member of a run can be fetched

A read-only token that was made after the Remove looked up another member, and read the whole replica. It got the removed bytes 11 s after the Remove.
Nodes are never told that a member was dropped.

- *Tell the nodes.* The word must wait for leases, outlast a failover, and reach every later repair, change of tier, relay copy and restarted node. It must also be taken back when a
  superseded member returns in a rebuild. Without all that, the hole is only narrower.
- *Sign each hit,* with the live members and a term, and have nodes demand that of a narrow token. This needs no state, and is the better way. It adds a proof to every lookup and
  read of a run, and a new way for a sound restore to fail.

## Any client can hold the restart gate at no

A client that is cut off from a node and a client that says so falsely send the same bytes. A yes must hold for the first, so the gate must say no to both.
A limit on how long a report counts would give a wrong yes in a long partition. Only the operator can judge, and that needs a way to name a tenant and overrule it.
