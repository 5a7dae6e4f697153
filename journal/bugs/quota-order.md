# A quota evicts a prompt from its head

Of 160 chunks that a quota kept, 32 lay behind a hole. Found by the outside review of 3cd7f4d. **It is still open.** No saved object is lost but by eviction, and the cost is in hits.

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

**What is left to try.** Finish the last row: send the depth with lookups too, and the head's age with the answer to a `GroupRequest`, since the head lies in another shard. The order must then be kept apart from the
times of use and of leases, and a record has no bit to spare for it. That changes three messages and the replicated record.

**Weighed, and not built.**

- Spare a chunk while its placement group has a deeper one. A group can hold many conversations, or a batch of unrelated keys, so one hot chunk would keep cold ones. And it orders only one metadata server's chunks.
- Have each publish mark its whole prefix as used, with depths. A prompt of 400 chunks that is published 8 at a time would cost 10,000 more requests, each of them logged, and lookups would need depths as well.

**Test.** `tests/bugs/quota_order.py`, which is expected to fail.
