# One rack's loss took up to 35% of a healthy pool's objects

**How it showed.** After new labels, a drain, or a rack that came back empty, `status` was healthy and the gate said yes, and that rack's
loss took 4 to 35% of all objects.

**Found by** the outside review of 3cd7f4d.

**Cause.** The search for objects with two pieces in one rack stopped when it found none, and none of those events started it again.

**Fix.** Each record has a mark, which is kept as records change. After a change of labels the count is unknown until every record has been
looked at. [operators.md](../operators.md) has the design.

**Test.** `tests/bugs/rack_exposure.py`, and `test_a_pool_that_is_given_labels_is_healthy_only_once_it_outlives_a_rack`.

**Cost.** `rack_exposed` can be `null`, and the gate says no meanwhile.
