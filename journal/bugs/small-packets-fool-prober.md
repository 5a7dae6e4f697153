# A client went back to nodes that passed only its small packets

**Found by** a tester of the clients.

**How it showed.** With a wrong MTU on one route, every publish took 3.6 s, and nothing was reported.

**Cause.** The probe was only a handshake.

**Fix.** It then reads the node's sample, with a request of 16 KiB. Any token that may read can ask for that.

**Cost.** 80 KiB for each probe that connects. Reads have a new optional field, which a node of 0.6.0 refuses from a narrow token.

**Test.** `Standing.AClientAvoidsNodesThatPassOnlyItsSmallPackets`, and the mutant `probe_carries_no_payload`.
