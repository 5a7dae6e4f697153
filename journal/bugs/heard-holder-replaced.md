# Puts replaced objects whose holder another server heard

**Found by** the developers of replacement.

**How it showed.** Congestion made a sound node absent while a rack was dead, and Puts replaced 12 of 200 objects.

**Cause.** Another server's word kept a node from being given up, but did not count for Puts. It was also asked for only once the node was absent.

**Fix.** A server asks after half of that silence, and a Put waits while the answer is fresh. A node that no server hears still counts as away.

**Cost.** Such a key can be neither read nor put until its leader hears the node, or the others stop hearing it.

**Test.** `Standing.NoPutReplacesAnObjectWhoseHolderAnotherServerHears`, and the mutant `heard_holder_replaced`.
