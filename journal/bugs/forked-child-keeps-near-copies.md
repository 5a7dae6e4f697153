# A forked worker kept regions, slots and a keeper's place

A tester of near copies found three forms, each with a `multiprocessing` worker that never used kvtarn:

- One that was forked just after a client was made kept a killed node's whole region, with 100 MiB of cleared bytes.
- One that outlived a killed engine kept 128 MiB of slots pinned, and half of their bytes were never erased.
- One that outlived the ranks' own keeper kept its socket. No rank took over, and each then fetched for itself.

**Cause.** Descriptors were closed only on exec, and a mapping was marked `MADV_DONTFORK` some calls after it was made. A keeper learnt of a death only from the socket.

**Fix.** Every such socket, file and mapping is made while forks wait, and a child closes them. The list names each by its inode, so no owner has to strike one out. Keepers also look at their ranks' processes every 2 s, which covers clients of 0.6.0 outside other containers.

**Cost.** A fork makes an `fstat` for each listed descriptor. A keeper makes four system calls for each rank in 2 s. A standing `pidfd` would have doubled its descriptors.

**Tests.** `LinkTest`, and `test_another_rank_takes_over_from_a_keeper_whose_child_lives_on`.
