# Idle clients took all of a node's descriptors

A tester of limits found it. Beside 1,024 idle clients, a node with as many descriptors served no newcomer, and was given up when the metadata servers restarted.

**Cause.** Connections for near copies were not counted with the other callers'.

**Fix.** They take the same seats, and give way as a narrow token's do. A client that loses its seat uses the network. Those that have yet to prove a token are bounded by the limit too.

**Test.** `test_idle_clients_leave_their_node_descriptors_for_others`.
