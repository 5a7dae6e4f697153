# A recovery brought back a smaller quota, which evicted at once

**How it showed.** A tester of the operator's tools raised a quota, saved 300 objects, and recovered etcd from an older disk. The guide says that no chunk is lost,
and to repeat the change. That was done 2 s after the pool was healthy, by when nine objects in ten had been evicted.

**The cause.** The recovered record had the old limit, and it was enforced as soon as the rebuild ended.

**The fix.** A recovery that may have lost writes marks every quota as in doubt. Such a quota evicts nothing, and still grants no claim without room.
The doubt ends when the operator sets the limit, or with the first claim that is granted, which shows that the tenant fits. So a tenant whose limit was right
notices nothing, and one that holds more can neither lose nor grow. `kvtarn status` names it.

`kvtarn recover` always marks them. `kvtarn up` does so only when it has had to salvage a lone disk, since two disks of three have every write between them.
It cannot tell that somebody has replaced two of them with old copies: then stop the metadata servers, and use `kvtarn recover`.

**Options that lost.** A delay before evicting only moves the deadline. Raising the limit to what the tenant holds would change a setting behind the operator's back.

**The tests.** `tests/bugs/recovery_restores_small_quota.py`, and the scenarios `Quota.ASmallerOneThatARecoveryBringsBackEvictsNothingUntilItIsSetAgain` and
`Quota.OneThatTheTenantFitsInHoldsAfterARecovery`.

**The cost.** After such a recovery, a tenant that is above its limit and margin for any reason has its Puts refused until the limit is set again.
The record and the quota's status each have a new field.
