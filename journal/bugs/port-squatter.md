# A user who bound a server's port could take over its callers' logins

**How it showed.** A local user with no token bound a node's port at its restart, passed a client's login on to a metadata server, and read
and cleared that tenant's state. On IPv6 the port was free at any time, and one `kvtarn status` gave away the pool token's rights.

**Found by** the outside review of 3cd7f4d.

**Cause.** Without TLS, a proof of the token did not say whom it was for.

**Fix.** The caller's nonce now ends with the address that it dialled and the connection's two ends. The proofs of 0.2.0 cover the nonce
too, so posing as an old server strips nothing. A server admits a login that names its advertised address or its own end of the connection.
From its own machine the caller's end must match as well, unless it advertises another port. A server on 0.0.0.0 also holds its port on
IPv6. A login can still be passed to that very server through another machine:
[SECURITY.md](../../SECURITY.md#what-is-not-defended) says when. Callers and servers of 0.2.0 are not protected.

**Test.** `tests/bugs/port_squatter.py`, `port_squatter_ipv6.py`, and in `test_credentials.py` the tests of a login that is passed on and of
the port on IPv6.

**Cost.** With a token and no TLS, a server can no longer be reached through a proxy or a load balancer under an address that it does not
advertise, nor through a sidecar. A server on 0.0.0.0 does not start if its port is taken on IPv6.
