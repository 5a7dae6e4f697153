# A login could still be passed on within one machine

**How it showed.** After [the first fix](port-squatter.md), one local account still cleared every tenant, by passing a login to the
server that it was meant for, from another of the machine's addresses.

**Found by** a tester of the fixes to the client.

**Cause.** A connection counted as the machine's own only if its two ends had the same address, or it came from loopback.

**Fix.** Every address of the machine's counts.

**Test.** `tests/bugs/squatter_one_machine.py`, with and without `running`.

**Cost.** A login from behind a translation of addresses makes the server list its own. Not measured.
