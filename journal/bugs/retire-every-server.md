# Every metadata server could be retired at once

**How it showed.** Three `kvtarn retire` commands, one for each metadata server, were started together, and all were accepted. Each shard was left with one copy, on a server that was marked as leaving,
and `status` reported no problem.

**Found by** a tester of the operator's tools.

**Cause.** That another server remains was checked when a request arrived, and not against the record into which it was written.

**Fix.** It is checked there too. The request that comes last is not recorded, and is refused when it is repeated. At first a dead server passed for one that remains,
so that the same tester could retire both live ones of three. Both places now ask for one that answers.

**Test.** `RetirementsThatAreAskedForTogetherLeaveOneServer`, and `tests/bugs/retire_beside_dead_server.py`.

**Cost.** None.
