# A drain exited with 0 where stopping its node lost objects

**Found by** a reading of the journal and the documents.

**Causes.** The command exited with 0 when `--within` had passed, whatever was left. And a node that keeps pieces for lack of other nodes counts the leaders' past answers.
If another node had died since, the command still said "it can be stopped".

**Fix.** It exits with 3 when time is up. It believes the counts only once every shard has been served, and the same nodes have stayed, for as long as the node needs to ask again.

**Tests.** `test_a_drain_does_not_end_on_what_was_true_before_a_node_died` and `test_a_drain_ends_in_its_time_and_says_what_it_left`.

**Cost.** A script that took 0 for "time is up" now gets 3; the packaged hooks ignore the status. Neither the node nor the survey knows whether what is left has other copies, so 0 could not be kept for the harmless case.
While objects lack a replica, the node needs 1 ms for each that it keeps, so a large one may need a longer `--timeout`.

An object that has more pieces than there are nodes left still loses its parity. The command says so.
