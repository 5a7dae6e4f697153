# Each try of a roll took down one more node that had no rack label

**How it showed.** Three tries of a roll to a release that cannot start left three nodes down. The same held for a rack that came back in part.

**Found by** the outside review of 3cd7f4d. It is what [the first fix](roll-retried.md) left open.

**Cause.** A new roll could not tell a node that the last one had left down from one that had died. To refuse a roll while any node is down
would let one dead machine hold up every upgrade.

**Fix.** A roll already leaves word with the metadata servers of which nodes it is about to stop, and takes that back once they have returned.
The servers now remember for two hours what was never taken back. No roll begins or goes on while one of those nodes is down and not retired.

**Test.** `tests/bugs/roll_retried_unlabelled.py`, and `test_a_roll_waits_for_a_node_that_an_earlier_roll_stopped_but_not_for_one_that_died`.

**Cost.** Two new fields in the protocol, which release 0.2.0 ignores. The memory of a roll is lost if all the metadata servers restart.
