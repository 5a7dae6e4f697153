# In a nearly full pool, a tenant could aim its whole quota at one node

A tenant with a quota of a thirty-second of the pool named all nodes but one to avoid, node after node, and evicted several times that much of another's objects.
A tester of the first fix for aiming found it.

**Cause.** Puts under a quota were steered only while most nodes had room. A node that evicts one piece costs a whole object.

**Fix.** Each server counts how much of each node a quota's replicas and tickets take (`meta/tenants/spread.h`). A Put goes to a node without room only while the tenant has less than its share there.

Two simpler rules lost. To ignore the nodes that a writer avoids fails honest writers behind a broken link, and a writer can also aim by giving up every ticket that names another
node. To count only recent Puts fails since it can write evenly, and remove the rest.

**Tests.** `tests/bugs/one quota_aimed full`, and `FullPoolTest`.

**Cost.** Only under a quota: some hash tables' work for each replica, and by estimate up to 70 bytes for each object where tenants are so small that they have about one replica of a shard on each node.
In a full pool, a writer that can reach under half of the capacity is refused before it is at its limit. Speed was not measured.
