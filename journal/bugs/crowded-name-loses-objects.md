# A fix for quotas cost honest tenants their objects, and was undone

**How it showed.** With an idle client in a nearly empty pool, one orderly restart of the metadata server lost 20 of 20 objects, after
another tenant had made up names. This was never released.

**Found by** a tester of the fixes for tenants.

**Cause.** A tenant can take its objects out of its quota by pushing their namespace's name out of etcd (`tests/bugs/quota_lost_names.py`).
The attempted fix evicted objects whose name was missing from a full key of etcd. But another tenant can crowd out, or delay, an honest
one's name. Nor did it close the hole, since a name that is merely late was still nobody's after a crash.

**Fix.** The eviction is gone, which opened that bug again. [Its real fix](quota-lost-names.md) keeps each name where it cannot be lost: in the shard's
log, and on the nodes.

**Test.** `tests/bugs/crowded_name_loses_objects.py`.

**Cost.** Nothing that is known.
