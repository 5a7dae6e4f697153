# A client moved to another pool that had taken one of its addresses

**How it showed.** Its Puts were `stored` in the other pool, and its Clear emptied that one and was confirmed.

**Found by** the outside review of 3cd7f4d.

**Cause.** A client took any map with another pool's id, so that it would carry on when its pool was made anew.

**Fix.** Each batch names the client's pool, and a server of another pool answers it with nothing but its map. The client treats that server
as one that refuses connections. It moves only when the same other pool answers at the address of every server in its map, and at one of
those that it was given. A silent server may be restarting, so silence never counts. A Remove or a Clear does not carry its cutoff across.

**Test.** `tests/bugs/client_changes_pool.py`, and `AnotherPool` in `pending_requests_test.cc`. `test_with_no_disk_left_it_is_a_new_pool`
shows that a client still follows a pool that is made anew.

**Cost.** Ten bytes in each of a client's batches. A client does not follow a new pool that lacks one of the old one's addresses: it must be
made again. A server of 0.2.0 does not check the pool, so it can act on requests that reach it before the client has seen its map.
