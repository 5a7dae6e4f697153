# Idle clients' probes used up their token's budget on a node

**Found by** a tester of [the standing of replicas](../standing.md). No release had it.

**How it showed.** 900 clients with one narrow token were cut off from a node for 12 s. Afterwards nobody with that token could read from it.

**Cause.** A probe's 16 KiB of filler was charged as a header. The probes put the token in debt, failed for that, and were repeated.

**Fix.** The filler is counted as payload.

**Cost.** None.

**Test.** None in the project yet: it takes hundreds of clients to show.
