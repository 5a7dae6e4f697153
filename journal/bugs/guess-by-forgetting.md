# A tenant could count others' reads by what a shard forgot

A tenant that read 898 of its own objects in a cycle saw which of them the leader had forgotten, and so in which shards another was reading. It found the one right guess among
10,000. A tester of [the fix before](guess-by-demand.md) found it.

**Cause.** The tables of demand and of continuations kept a fixed number of entries for all tenants together.

**Fix.** An entry now goes only when it no longer affects any answer (`meta/leader/advice.h`): a demand that has passed, or a count whose object has gone. A table for each
tenant was not chosen, since a token can make up tenants. Two cousins let a tenant fill a shard to one short of a limit, and watch for a refusal: the claims, and the objects with fan-out
trees. Each holder now has its own limit, which no other single holder can change (`meta/leader/shares.h`).

The load on a server or a node can still be felt, and `SECURITY.md` says so. Hiding it would take links and threads that tenants do not share.

**Tests.** `tests/bugs/guess_by_forgetting.py`, and `leader_tenants_test.cc`.

**Cost.** By estimate, 80 bytes in its leader for each chunk from which a publish went on, and 150 for each object read in the last second. The tables are trees, and were hash tables.
A shard may have 12,288 objects with trees, where it was 4,096. Speed was not measured.
