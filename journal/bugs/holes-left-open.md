# A hole that is still open

**Found by** a review of what the docs call limits. The options below were weighed, and none was built. [Another hole](removed-member-is-fetched.md) has been closed.

## Any client can hold the restart gate at no

A client that is cut off from a node and a client that says so falsely send the same bytes. A yes must hold for the first, so the gate must say no to both.
A limit on how long a report counts would give a wrong yes in a long partition. Only the operator can judge, and that needs a way to name a tenant and overrule it.
