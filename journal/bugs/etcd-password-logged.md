# etcd's password was logged

**How it showed.** A metadata server that was given `http://user:password@host` failed, and printed the URL.

**Found by** a tester of the operator's tools.

**Cause.** Passwords were never supported, but such a URL was parsed, and errors quote it.

**Fix.** It is refused at once, and not quoted. An HTTP 404 from etcd also names `enable-grpc-gateway`.

**Test.** `test_a_password_in_an_etcd_url_is_refused_and_not_shown`, and `tests/bugs/etcd_own_setups.py` for the gateway.

**Cost.** Nothing that is known.
