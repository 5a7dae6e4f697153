# Keeping what is read often through a scan: modelled, and not built

A prompt that was read 100 times is lost to two poolfuls that nobody reads. [Longer stays for what is read](eviction-policy.md) lose on conversations.

The idea here was to exempt the most recently used of the often-read chunks, up to a share of the cache. Ordinary traffic would keep those anyway, so it was expected to cost nothing.
A throw-away model of one cache, with no delay for publishing, played the first 6,000 requests or fewer of each workload, on seed 2. Byte hit rates at 16 GB, where the cache is too small for most of them:

| Exempt | chat | agent | shared | scan | mix | trace |
|---|---|---|---|---|---|---|
| Nothing, as today | 25.0 | 9.8 | 67.6 | 12.5 | 24.1 | 8.6 |
| 3 reads, a sixteenth | 24.5 | 7.1 | 67.6 | 12.2 | 24.0 | 8.7 |
| 3 reads, an eighth | 22.1 | 3.3 | 67.6 | 11.6 | 22.5 | 8.6 |
| 15 reads, a sixteenth or an eighth | 25.2 | 9.8 | 67.6 | 12.6 | 23.3 | 8.6 |
| 15 reads, a 64th | 25.0 | 9.8 | 67.6 | 12.5 | 24.1 | 8.6 |

At 4 and 64 GB no row lost more than 0.1. The guess was wrong for a crowded cache, where few chunks get to three reads, and finished conversations then hold the share.

The last row loses nowhere, and is worth building. What stands in its way is the parity. Nobody reads that, so its node counts no reads, and its proposal evicts the whole object.
The leader would have to pass its count on, and that counts renewals of leases too. Until then, `keep` does the job.
