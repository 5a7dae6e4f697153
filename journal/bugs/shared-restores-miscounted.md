# Shared restores were counted by their fetches

**How it showed.** Four ranks each restored 16 MiB through 4 MiB of shared buffers, in 184 ms together. `kvtarn status` showed 93 restores with a mean wait of 2 ms.
The keeper's counters had them all, and the other ranks' had none, not even of a restore that failed.

**Cause.** Only the call that reads from the pool counted, and the keeper makes one for each half window.

**Fix.** A rank counts its own call when that ends. A fetch adds only its bytes.

**Test.** `test_a_shared_restore_counts_once_for_its_rank_however_it_is_fetched` in `tests/cluster/test_restores_shown.py`.
