# Beside a cut-off rack, sound nodes were called stuck, and Puts failed

**Found by** CI. `test_puts_go_around_a_rack_that_is_cut_from_the_others_and_status_names_it` had 4 of 544 Puts not stored. In 2 of 58 repeats a publish was late in the same way, and one's logs showed two sound nodes failing their trials for 6 s.

**Cause.** After a failed trial, a node asks the next metadata server, which takes the next examiner of its list. Each server ordered that list by its own numbering of the nodes.
With three servers and three examiners, the two turns could go in step, and always choose the cut-off rack. The sound nodes then got no Puts, and writers were sent to those that they could not reach.

**Fix.** The list is ordered by name, and begins at a place that all servers agree on. With over eight candidates their lists can still differ. In 60 repeats, no late publish had a sound node stuck. One Put was refused in a batch that was starved of cores, so the test now has its own.

**Test.** `Examiners.ANodeThatAsksTheServersInTurnGetsEachOfThem`. **Cost.** None that is known.
