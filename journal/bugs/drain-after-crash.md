# A node that restarted in mid-drain was called empty

**How it showed.** The outside review of 3cd7f4d killed a node during `kvtarn drain`, and started it again. The command said that it was empty and could be stopped.
That lost 39,786 of its 40,000 single copies.

**The cause.** The command believed the node's count of replicas, which is zero until its SSD's catalogue has been read.

**The fix.** A count is believed only from a node that is attached to every shard. A zero also needs the index to agree: every shard is served, and no leader lists a replica
on that node (`draining_holders`). The command repeats its order as before, and now also follows the node to a new address. A drain that no command is waiting for was [mended later](drain-forgotten.md).

**The tests.** `tests/bugs/drain_after_crash.py`, and `test_a_drain_goes_on_through_a_restart_of_its_node_and_ends`.

**The cost.** A drain does not end while a shard has no leader or is being rebuilt. The status has one more field.
