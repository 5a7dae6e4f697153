# A recovery brings back a smaller quota, which evicts at once

**How it showed.** A tester of the operator's tools raised a quota, saved 300 objects, and recovered etcd from an older disk. The guide says that no chunk is lost,
and to repeat the change. That was done 2 s after the pool was healthy, by when nine objects in ten had been evicted.

**The cause.** The recovered record had the old limit, and it was enforced as soon as the rebuild ended.

**The attempt, which was undone.** A recovery that may have lost writes marked every quota as in doubt. Such a quota evicted nothing, and granted no claim without room.
The doubt ended when the operator set the limit, or with the first claim that was granted. A tester of that fix broke it in both directions:

- It caused a new bug. A tenant that writes at its limit is rebuilt a little above it, with its last claims and with replicas that were evicted but not yet freed.
  Nothing could be evicted, so every Put was refused until the operator set a limit that had never changed. That showed in 3 runs of 3.
- The doubt ended too soon. A server counts nothing for a peer whose shards have just changed hands, so it found room and granted a claim. With a tenant that went on
  writing, one killed metadata server cost 300 of 300 objects, and so did starting the servers 15 s apart.

**The fix.** The attempt had to guess from counts whether a change was lost. Now the objects say so. Each change of a quota, and its removal, begins a generation for its pattern,
as a Clear's first request does. Every later object carries that generation, on SSD and in kept memory too. An object of a later generation than the recovered record gives its
namespace was stored after a change that etcd has lost, and the quota neither counts nor evicts it. All else was stored under this very limit, and so fits.

There is no state to end. The tenant's new objects are held to the recovered limit, so it is never refused and never unbounded. Setting the limit again begins a later generation,
and everything counts once more. A recovery that lost nothing changes nothing.

**What remains.** Until the change is repeated, the old limit is in force: a tenant that writes on evicts its coldest counted objects, one for one. A lost Clear looks like a lost
change, so it exempts the namespace's later objects until it is repeated. Meanwhile the tenant may take the old limit and what is exempt, together.

**Options that lost.** A delay before evicting only moves the deadline. Raising the limit to what the tenant holds would change a setting behind the operator's back.
A question from `kvtarn recover` would not reach `kvtarn up`, or an operator who does not know of the change.

**The tests.** `tests/bugs/recovery_restores_small_quota.py`; the scenario `LostChange`, with a raise and with a removal; `Clear.KeepsItsRoomHoweverManyQuotasComeAndGo`.
`tests/bugs/quota_doubt_refuses_for_ever.py` guards against the attempt's bug.

**Cost.** Each quota takes about 30 bytes more in the record, and so does each of the last 128 that were removed. A Put whose publish is in doubt across a change of its quota
ends as `unknown`, as it would across a Clear.
