# Under a quota, `bench meta` stored no Put

**How it showed.** `kvtarn bench meta --tenants 4 --quota 3` reported no Puts and no refusals. The servers received ten claims and ten publishes for each key that was offered.

**Found by** a measurement of lanes under quotas.

**Cause.** The benchmark was at fault. Setting a quota gives its namespaces a new generation, which each ticket carries, and a publish must repeat its ticket exactly.
The stand-in client kept the ticket's epoch, group and id, but not its generation. So every publish was rightly rejected. A real client sends the whole ticket back.

**Fix.** The ledger keeps the generation too.

**Test.** `test_tenants_within_their_limits_have_their_puts_stored`. The earlier test with quotas asked only that the pool shrink, which it did all the better for storing nothing.

**What it spoilt.** The figures under quotas in [the entry on lanes](../lanes.md) are of runs that stored nothing.
