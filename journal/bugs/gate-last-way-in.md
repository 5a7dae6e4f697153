# The gate let the only metadata server that the nodes could reach restart

**How it showed.** In the outside review of 3cd7f4d, the nodes reached two metadata servers only through the third. The gate let that one restart, and 32 of 32 objects could not be read.

**The cause.** The gate asked only whether the others were up and had etcd.

**The fix.** It says no while any other metadata server has callers that come by a detour, is reached by the command only in that way, or has had no new heartbeat of a node that this one hears.

**The test.** `tests/bugs/gate_last_way_in.py`.

**The cost.** While one metadata server is out of somebody's reach, only that one may restart. A client that is idle is not seen.
