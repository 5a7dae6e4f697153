# An object was lost although every node returned intact

**How it showed.** Two holders were away past their grace period, and the other pieces were evicted beside SSDs with room.

**Found by** the outside review of 3cd7f4d.

**Cause.** Those pieces were a fragment, which was evicted from memory rather than moved to SSD. A fragment could not be drained either, and
a Put that was granted and then failed destroyed it.

**Fix.** For an hour a fragment is treated like any object, and it makes way only for a Put that is published. [operators.md](../operators.md)
has the design.

**Test.** `Restarts.WhatIsLeftOfAnObjectGoesToTheSsdUntilItsOtherNodesReturn`, and `PiecesTest.AFragmentOutlivesAPutThatFails`.

**Cost.** Fragments take space for up to an hour.
