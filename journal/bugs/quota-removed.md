# A tenant could evict others' objects by removing what it kept leased or pinned

**How it showed.** A tenant with room for one object emptied the pool.

**Found by** the outside review of 3cd7f4d.

**Cause.** A quota stopped counting an object when it was removed, while nodes kept its space.

**Fix.** The same as for [the other ways round a quota](quota-evicts-others.md): space is charged until it is free, and nodes report
what no index lists.

**Test.** `tests/bugs/quota_removed.py`, `test_objects_that_are_removed_under_a_long_lease` and
`test_objects_that_are_evicted_while_a_reader_pins_them`.

**Cost.** Nothing that is known.
