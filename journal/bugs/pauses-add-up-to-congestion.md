# A client's repeated pauses added up to congestion

**Found by** the simulator, when a change to trials moved its dice.

**How it showed.** `SharedUplink.PausesOfANodeOrOfTheClientsAreNoCongestion` failed: a client narrowed its window on a network with room.

**Cause.** Three late peers within 3 s are taken for a full uplink. Each pause of the clients ends in a burst in which some peer is late, and those were counted across pauses.

**Fix.** A pause of over 250 ms forgets who was late.

**Cost.** Behind a full uplink, such a client needs three late peers again before it narrows its window.

**Test.** That scenario. With other seeds it still fails once in twenty, on a seed that fails in 0.6.0 too, for a cause that is not known.
