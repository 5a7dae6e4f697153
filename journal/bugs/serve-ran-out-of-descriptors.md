# `kvtarn.serve` failed every namespace after the 35th, under a limit of 1,024 files

**Found by** a tester of the clients.

**Cause.** It kept 128 clients of about 14 descriptors each, and dropped one only after a newer one had worked.

**Fix.** It raises its soft limit. Before it makes a client or prefetches, it drops the least recently used until half of its descriptors are free. It counts them, since a client's share depends on the pool.

**Test.** `test_more_namespaces_than_there_are_descriptors_for`.

**Cost.** Under a hard limit of 1,024, about 35 clients stay warm.
