# A quota evicts a prompt from its head

Of 160 chunks that a quota kept, 32 lay behind a hole. Found by the outside review of 3cd7f4d. **It is still open.** No saved object is lost but by eviction, and the cost is in hits.

**Cause.** A quota evicts what was used longest ago, and a prompt's head is written before its tail. A leader knows neither a chunk's depth nor its neighbours, which lie in other shards.

**Designs that were weighed.** None was built or measured.

- Age each chunk by its depth, as nodes do. A step must then exceed the pause between two publishes of one prompt, which is seconds while an answer is generated. A fresh tail would go
  before heads that are minutes colder.
- Spare a chunk while its placement group has a deeper one. A group can hold many conversations, or a batch of unrelated keys, so one hot chunk would keep cold ones, against the promise that the
  coldest goes. And it orders only one metadata server's chunks, so a pool with several would still have holes.
- Have each publish mark its whole prefix as used, with depths. That is exact, but a prompt of 400 chunks that is published 8 at a time would cost 10,000 more requests, each of them logged.

The last is the one to try, for namespaces under a quota alone.

**Test.** `tests/bugs/quota_order.py`, which is expected to fail.
