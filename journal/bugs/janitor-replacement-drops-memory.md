# The upgrade that mended a bad setting deleted the nodes' kept memory

**Found by** a tester of the operator's tools.

**How it showed.** A misspelt setting kept all six nodes from starting. The `helm upgrade` that corrected it cost every object in memory. A `helm rollback` did the same to the nodes that were down.

**Cause.** Any change of the nodes' pod replaces the janitors. A janitor took every SIGTERM for the chart's removal, and deleted the image 100 s later. 0.4.0's did too.

**Fix.** The successor now starts first (`maxSurge`), and each janitor holds a share of a lock on its machine. One that ends gives the memory back only if nobody else has a share.
Asking the API server would have needed rights that a removal takes away first.

**Cost.** For 70 s of an upgrade, a machine has two idle janitors. An empty folder stays in `/dev/shm`. The janitors of 0.4.0 still end as they did, once.

**Test.** `tests/bugs/janitor_replacement_drops_memory.py`, which also checks that a removal gives the memory back. The stand-in for Kubernetes had ended janitors with SIGKILL, and so hid this. No real cluster was run.
