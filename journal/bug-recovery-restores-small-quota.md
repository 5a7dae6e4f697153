# A recovery brings back a smaller quota, which evicts at once (open)

**How it showed.** A tester of the operator's tools raised a quota, saved 300 objects, and recovered etcd from an older disk. The guide says that no chunk is lost,
and to repeat the change. That was done 2 s after the pool was healthy, by when nine objects in ten had been evicted.

**The cause.** The recovered record had the old limit, and it was enforced as soon as the rebuild ended.

**The attempt, which was undone.** A recovery that may have lost writes marked every quota as in doubt. Such a quota evicted nothing, and granted no claim without room.
The doubt ended when the operator set the limit, or with the first claim that was granted. A tester of that fix broke it in both directions:

- It caused a new bug. A tenant that writes at its limit is rebuilt a little above it, with its last claims and with replicas that were evicted but not yet freed.
  Nothing could be evicted, so every Put was refused until the operator set a limit that had never changed. That showed in 3 runs of 3.
- The doubt ended too soon. A server counts nothing for a peer whose shards have just changed hands, so it found room and granted a claim. With a tenant that went on
  writing, one killed metadata server cost 300 of 300 objects, and so did starting the servers 15 s apart.

**What is left to try.** Doubt only an excess that normal running cannot explain, and end the doubt only after the tenant has fitted for some time by counts that
cover every shard. This was not built. The servers' reports do not say whether a shard is still being rebuilt, and nodes that return late make the count short too.
Any threshold also still evicts a tenant that is just under it, and refuses one that is just over it. A step of `kvtarn recover` that lets the operator set limits before
any server starts would need no guess.

**Options that lost.** A delay before evicting only moves the deadline. Raising the limit to what the tenant holds would change a setting behind the operator's back.

**The tests.** `tests/bugs/recovery_restores_small_quota.py` is expected to fail. `tests/bugs/quota_doubt_refuses_for_ever.py` guards against the attempt's bug.
