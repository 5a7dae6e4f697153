# `up` waited for a server that had exited, and `retire` believed an empty map

Both were leads of a tester of the operator's tools.

**`kvtarn up` waited three minutes, and then failed,** after an interrupted `retire`. The retiring server was still running when `up` looked, and exited a moment later.
Now `up` also starts a server that exits while it waits, once at most. So it does what it would have done a moment later: a server that is still in `pool.json` joins again.

**`kvtarn retire` said that a metadata server was retired when it was not.** It watches the map of a server that stays. If that one restarts, it has no map until it has joined,
and the leaver's absence from it was taken for success. Now such an answer counts for nothing.

**The tests.** `test_up_starts_a_server_that_exits_while_it_waits` and `test_retire_does_not_believe_a_server_that_has_yet_to_join`. **The cost.** None.
