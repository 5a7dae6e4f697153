# Objects that were read every second were evicted while a holder was unheard

**Found by** a tester of the limits.

**How it showed.** In a full pool one rack died, and another went unheard for 35 s. Half of 60 hot objects were gone when it returned.

**Cause.** A lookup that failed counted as no use, so the remaining pieces went cold.

**Fix.** It counts as a use, of a fragment too while lost nodes are awaited.

**Cost.** A wanted fragment that nobody puts again keeps its room for up to an hour.

**Test.** `Standing.WhatIsLeftOfAWantedObjectAwaitsANodeThatWasGivenUp`, and the mutant `unreadable_object_goes_cold`.
