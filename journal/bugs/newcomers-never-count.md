# Nodes that join during the wait for witnesses never count

**Still open. Found by** a tester of [the fix for new nodes as witnesses](wrong-nodes-count-as-witnesses.md), which caused it.

**How it showed.** Three nodes died for good as the metadata servers restarted. Five new ones stored 30 objects. After a second restart all 30 were unavailable, until the dead nodes were retired.

**Cause.** No node is added to etcd's list during the wait, since it would then pass for a witness of the first restart. The second restart hides all that is older than itself, and waits for the same dead nodes.

The fix stays, because without it removed keys came back. To mend both, the list would have to say since which restart each node has served. That was not tried.

**Test.** `tests/bugs/newcomers_never_count.py` is expected to fail.
