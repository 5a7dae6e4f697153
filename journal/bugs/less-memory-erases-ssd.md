# One start with less memory erased replicas from the SSD

A node that had 256 MiB was started once with 4 MiB, and lost 2,627 of 127,200 objects for good. With `96MB` for `96GB`, a drive would have kept 127,000 replicas of up to three million.

**Cause.** The number of replicas that the drives may list grows with `--memory`. At start-up, an entry beyond that limit was erased like a damaged one.

**Fix.** The limit applies only to new replicas. We did not fail the drive instead: a node can pass the limit with no change of settings, when a failed drive returns beside one that took over its share.

**Test.** `tests/bugs/less_memory_erases_ssd.py`.

**Cost.** Such a node uses about 320 bytes for each surplus replica beyond its usual memory, until Puts evict them.
