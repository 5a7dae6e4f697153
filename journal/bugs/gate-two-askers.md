# Two askers were both told yes for different racks

**How it showed.** The documents admitted it, and the outside review of 3cd7f4d counted it as a bug. Units and pods each ask for themselves, so it needed only two to be stopped at once.

**The cause.** The gate only looked.

**The fix** (`launch/restart_gate.h`, `meta/leaves.h`). An asker leaves word with every metadata server before it gathers its evidence. Whoever comes later at any server counts those nodes as in
doubt. All go through the servers in one order, so one of them wins. The word lapses after 10 s, or when its server has restarted. It is kept in memory and not in etcd, so that nodes may still restart while etcd is down.

**The test.** `test_of_those_who_ask_at_once_one_is_told_yes_until_its_time_is_up`, for racks and for metadata servers.

**The cost.** A script that asks about one rack after another, and restarts none, is now told no for 10 s unless it adds `--no-reserve`. A monitor's token can hold up restarts, as any client could already.
