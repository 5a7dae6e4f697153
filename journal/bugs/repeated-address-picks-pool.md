# An address that was written three times chose another pool

**Found by** a tester of the clients, from a lead of the design's review.

**How it showed.** Two pools share a token. A list had two servers of one, and one server of the other, written three times. Five of five clients read the second pool's bytes.

**Cause.** Reads counted entries of the list, while changes counted distinct addresses.

**Fix.** [One rule](../one-rule-for-the-pool.md), which counts distinct addresses.

**Test.** `test_an_address_counts_once_however_often_it_is_written` in `tests/cluster/test_meant_pool.py`.
