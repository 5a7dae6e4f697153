# Removes of other keys freed objects whose nodes came back

The first fix of [removed objects that returned](removed-returns.md) lost 102 of 600 saved objects when two paused nodes came back. A tester of that fix found it.

**Cause.** To bound its bars, a shard widened the oldest to a whole namespace, which then refused objects that nobody had removed.

**Fix.** No bar is widened. The oldest is dropped if every known node has answered a withdrawal since. Otherwise it stays, and at 16,384 a Remove is not confirmed.

**Tests.** `tests/bugs/removes_destroy_returning.py`, also with `tenant`, and `StaysBoundAndLosesNothingElseHoweverManyRemovesItMisses`.

**Cost.** Removes go unconfirmed once a node that is away has missed about 12,000 of a shard's, until it returns, is retired, or has been gone for an hour.
[A later fix](removed-returns-for-good.md) ended that, and replaced the unit test.
