# Restarting all the nodes, seconds apart, evicted a quarter of the pool

**How it showed.** Six nodes, 70% full and idle, were stopped with SIGTERM and started two seconds apart. 173 of 688 objects were lost. Release 0.2.0 loses none that way.
After a power cut, nodes that started 15 s apart cost 6 of 946.

**Found by** a tester of the core and the operator's tools.

**Cause.** While two racks are away, the replicas of restarting nodes are made again at once. Whether the pool has room was judged by the nodes that were up. Once those had filled, repairs
evicted, and each eviction took a whole object, with its sound replicas on the nodes that were about to return.

**Fix.** The pool counts as having room, so that a repair waits rather than evict, in two more cases: if the object lacks only replicas on nodes that are restarting; and while a metadata server that is
under ten minutes old knows of a node that has yet to tell it what it holds. At first, repairs could still evict as much as Puts had had to. A tester of the fix then lost 415 of 964 objects from a pool that had once been full, so a repair
for a restarting node now never evicts.

**Tests.** `tests/bugs/whole_restart_evicts.py`, both ways round, `churned_restart_evicts.py` and `slow_start_evicts.py`.

**Cost.** In a full pool, an object can stay short of a piece for as long as such a restart lasts. If a node is dead while a metadata server restarts, that can be ten minutes, unless Puts go on. `kvtarn status` says so.
