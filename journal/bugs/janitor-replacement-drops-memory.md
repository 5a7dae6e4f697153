# The upgrade that mended a bad setting deleted the nodes' kept memory

**Found by** a tester of the operator's tools.

**How it showed.** A misspelt setting kept all six nodes from starting. The `helm upgrade` that corrected it cost every object in memory. A `helm rollback` did the same to the nodes that were down.

**Cause.** Any change of the nodes' pod replaces the janitors. A janitor took every SIGTERM for the chart's removal, and deleted the image 100 s later. 0.4.0's did too.

**Fix.** The successor now starts first (`maxSurge`), and each janitor holds a share of a lock on its machine. One that ends gives the memory back only if nobody else has a share.
Asking the API server would have needed rights that a removal takes away first.

**Cost.** For 70 s of an upgrade, a machine has two idle janitors. An empty folder stays in `/dev/shm`. The janitors of 0.4.0 still end as they did, once.

**Test.** `tests/bugs/janitor_replacement_drops_memory.py`, which also checks that a removal gives the memory back. The stand-in for Kubernetes had ended janitors with SIGKILL, and so hid this. No real cluster was run.

## The janitors of 0.4.0

Their script is in pods that already run, so no later chart can change it. It was read, and not run again. It deletes an image that is there 70 s after the upgrade began, and is still there 30 s later.
The roll waits until the old janitors have gone before it stops any node, so that can only be the image of a node that was down already. The guide says to begin only while the pool is healthy.
So this lies outside the promises, and no upgrade from 0.5.0 meets it.

## Other spellings

A node took `keep_memory` and `memory_dir`, since the chart turns a setting into a variable. The janitor looked only for `keep-memory` and `memory-dir`. So it deleted after an hour what was
to be kept for six, or watched the wrong folder. Both now read one table, by the variables' names, and a setting that is given in two spellings is an error. `tests/deploy/test_chart.py` also checks that no template reads a setting in any other way.
