# `kvtarn.serve` answered "timeout" for ever to nine namespaces in turn

**Found by** a tester of [the fix for one namespace](serve-took-all-memory.md). With one address of a machine that was off, 54 of 54 probes failed in a healthy pool.

**Cause.** A new client left the list of eight untried ones only when a later request was answered. Asked in turn, each was dropped just before that, though it had long been ready.

**Fix.** Up to eight new clients at a time are also tried in the background, for a minute. One that the pool accepts is kept with the others. A longer list would only have moved the edge, and callers with no token can fill it.

**Test.** `test_slow_clients_get_ready_though_more_take_turns_than_are_kept`.

**Cost.** Up to eight more threads and clients. The server still keeps 64 accepted clients, so more pairs of token and namespace than that, asked in turn, each start anew.
