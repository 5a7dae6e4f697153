# A tenant took its objects out of its quota for good

A tenant made up namespaces until its earlier names were pushed out of etcd. After three restarts of a leader the nodes held 156 MiB under a quota of
64 MiB. Found by the outside review of 3cd7f4d.

**Cause.** A server that inherits objects learns whose they are from a client or from etcd. With neither, they were nobody's, and no quota counted them.

**Fix.** In a pool with any quota, a namespace is disowned when etcd has answered for 3 s that its name is not in a key which is full, and no client of it
has connected. The sweeper then evicts its objects, and leases hold as for any eviction. An etcd that is down disowns nothing, nor does a key with room.

**Test.** `tests/bugs/one quota_lost_names`, and a case of `NamespacesTest`.

**Cost.** An honest tenant with more names than etcd has room for, about 20,000, now loses the objects of the crowded-out namespaces that have no client at a
failover. So does a namespace whose name had not been saved yet, if its key is full. Time was not measured.
