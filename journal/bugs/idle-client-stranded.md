# An idle client lost the pool when its metadata servers were replaced

**How it showed.** A client that made no call while the servers were replaced, one at a time and at new addresses, failed every later call.

**Found by** the outside review of 3cd7f4d.

**Cause.** A client asked for the map only when a call needed it.

**Fix.** When a server joins at a new address, each of the others sends the map to the clients that have had it from there. And a client asks another server for the map when one
hangs up on it, also while it is idle. If nobody answers that, its next call still gets its time. At first it did not, and a deliberate bug survived its scenario.

That left a client that had never made a call: it had connected to nobody. So a client now asks for the map as it is made, and each second until it has one.
That must not tie it to a pool which it has never used. Until a request has been answered, it moves to another pool at one of its addresses as soon as none of
the first one's servers can be reached. A forked child has no threads until its first call, and begins with the servers that its parent knew at the fork.

**That fix made two races with `fork` likely,** since a new client's threads are now at work just when a program forks. A child could inherit a lock that a lookup of
a host's name held, and then find no server. Or it freed twice what the C library had half cleaned up for a new thread, and crashed. A fork now waits for both, and
for a lookup no longer than a second. `tests/bugs/fork_after_new_client.py` showed them in 3 of 45 processes.

**Test.** `tests/bugs/idle_client_stranded.py`, also with `one`, and `idle_client_address_returns.py` for a server that comes back to an address which had left the pool. With `unused` for a client that has made no call, as in `pending_requests_test.cc`.

**Cost.** A client that is never used holds a connection to one metadata server. When a metadata server stops, each of its idle clients sends one small request. While all of them are down, an idle client pings them, as a busy one does.
