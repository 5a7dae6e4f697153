# A quota evicts a prompt from its head

Of 160 chunks that a quota kept, 32 lay behind a hole. Found by the outside review of 3cd7f4d. No saved object is lost but by eviction, and the cost is in hits.

**Cause.** A quota evicts what was used longest ago, and a prompt's head is written before its tail. A leader knows neither a chunk's depth nor its neighbours, which lie in other shards.

**Two cures were built as prototypes, and undone.** In both a claim carried its chunk's depth, and the pool had one metadata server. Four prompts of 32 chunks went under a quota that holds 80. The table
has the chunks that lay behind a hole, in one run each.

| A chunk counts as used at | One publish | 8 at a time, 0.3 s apart | 1.5 s apart | One publish, then looked up |
|---|---|---|---|---|
| Its publish, as today | 16 | 16 | 16 | 14 |
| That, less 10 ms for each step of depth | 0 | 16 | 16 | 14 |
| Less 100 ms | 0 | 2 | 16 | 14 |
| Less 1 s | 0 | 10 | 1 | 14 |
| The first publish in its placement group, less 2 or 10 ms for each step | 0 | 0 | 0 | 14 |

No step suits every pace of publishing, and with a large one the quota evicts from the newest prompt while it keeps parts of the oldest. The last row would pass the test, but is no cure. One lookup undoes it, since a lookup
knows no depth, and all its leases end together. It also makes a chunk that was just stored as cold as its prompt's head, against the promise that the longest unused goes first, and takes away the moment in which its writer can look it up.

**Fix.** A chunk's depth never changes, so only its publish need bring it. The record keeps ten bits of it, in bits that its replicas' places had to spare, and a quota ranks a chunk 2 ms earlier for each step.
That orders chunks which were used together, as by a lookup. For the rest, a publish under a quota ends by marking its whole prompt as used. That had seemed too dear, but a group's lookups are now one item, and a run's are one entry.
No chunk of 160 lay behind a hole, in each of two runs.

The order is exact only with one metadata server, and a rebuild forgets the depths.

**Weighed, and not built.**

- Spare a chunk while its placement group has a deeper one. A group can hold many conversations, or a batch of unrelated keys, so one hot chunk would keep cold ones. And it orders only one metadata server's chunks.

**Tests.** `tests/bugs/quota_order.py`, and `Quota.APromptGoesFromItsTailAfterALookupAndAFailover`.
