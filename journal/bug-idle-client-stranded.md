# An idle client lost the pool when its metadata servers were replaced

**How it showed.** A client that made no call while the servers were replaced, one at a time and at new addresses, failed every later call.

**Found by** the outside review of 3cd7f4d.

**Cause.** A client asked for the map only when a call needed it.

**Fix.** When a server joins at a new address, each of the others sends the map to the clients that have had it from there. And a client asks another server for the map when one
hangs up on it, also while it is idle. If nobody answers that, its next call still gets its time. At first it did not, and a deliberate bug survived its scenario.

**Still open** for a client that has never made a call. It has connected to nobody, so it knows only the addresses that it was given.

**Test.** `tests/bugs/idle_client_stranded.py`, also with `one`, and `idle_client_address_returns.py` for a server that comes back to an address which had left the pool. With `unused` it is expected to fail.

**Cost.** When a metadata server stops, each of its idle clients sends one small request. While all of them are down, an idle client pings them, as a busy one does.
