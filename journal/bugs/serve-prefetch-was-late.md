# `/prefetch` took 0.8 s of its 0.5

**Found by** a review of the design, and shown by a tester of the clients with round trips of 0.4 s.

**Cause.** Each of its two probes got the whole timeout.

**Fix.** A request has one deadline. If the second probe runs out of time the prefetch is still sent, and the pool still judges the server's token.

**Test.** `test_the_probes_of_a_prefetch_share_one_timeout`.
