# One tenant could spend the whole of an SSD's write budget

A tenant within its quota emptied the bucket, and 12 of 12 of another's objects were evicted as they left memory, with the SSD 6% full. Found by the outside review of 3cd7f4d.

**Cause.** The budget went to whatever left memory first, and a node did not know whose a replica was.

**Fix.** A node learns each namespace's tenant from its writers (`node/replicas/owners.h`). The budget remembers what each has spent, and admits a tenant that has spent less than an equal part,
out of the debt that was already allowed for following other nodes. So a drive is written no more than before. A fixed part for each tenant was not chosen: a node does not know how many
there will be, and a tenant that is alone should have it all.

**Tests.** `tests/bugs/tenant_spends_budget.py`, and `ATenantThatSpendsAllItCanLeavesAnotherItsHalfAndTheTotalAsItWas`.

**Cost.** A tenant that has spent its part follows other nodes only until the debt is half a bucket. A light tenant's unread chunks can now be written before a heavy one's read
chunks. Each demotion takes time in proportion to the tenants that have lately written. Neither was measured.
