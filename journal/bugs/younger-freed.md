# A key's earlier object won over the saved one

When nodes reported later than a rebuild's 12 s, a key gave its earlier bytes, and the saved ones were freed. It was found by the outside review of 3cd7f4d.

**Cause.** A younger object displaced an older only during the grace period, or if the older was a fragment.

**Fix.** It does so at any time. A younger object was claimed when the key was vacant, so the older one is never what a writer was last told is stored. The one exception is an
object whose epoch is beyond the leader's, which shows that epochs have gone back.

**Tests.** `tests/bugs/younger_freed.py`, and `AYoungerObjectWinsEvenAfterTheRebuildIsOver`, which replaces a test that asked for the opposite. The simulator's
check, the fault suite's and `spec/publish.pml` followed the old rule, and now follow this one.

**Cost.** One piece of the younger object is enough, so a key that gave its earlier bytes may become a miss.
