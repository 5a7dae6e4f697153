# A forked child's client could move to another pool

**How it showed.** Of 30 children, 5 and 11 stored into a pool that had taken one of the addresses, and a Clear emptied that one.

**Found by** a tester of the fixes to the client.

**Cause.** The child's client was made from the options alone, and so did not know [its parent's pool](client-changes-pool.md).

**Fix.** It begins with its parent's pool and servers.

**Test.** `tests/bugs/child_changes_pool.py`.

**Cost.** `Client` has a second constructor.
