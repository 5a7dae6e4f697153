# A drain exited with 0 on old counts if its node was cut off from the metadata servers

**Found by** a tester of the tools, who attacked [an earlier fix](drain-said-0-too-soon.md).

**How it showed.** A drained node kept its pieces for lack of other nodes. Its link to the metadata server broke, and another node died. `kvtarn drain` said "it can be stopped", and stopping it lost 12 of 12 objects.

**Cause.** The command took 4 s without a change for proof that the node had asked again. It looked only at the nodes that stay.

**Fix.** That time now counts only while every leader hears the drained node too. Otherwise the command waits, and exits with 3 at its timeout.

**Test.** `tests/bugs/cut_off_drain_says_0.py`.
