# A wrong exit status, and a URL taken for an address

With a monitoring token, `drain` and `retire` exited with 3, where the docs say 4. And `Client("http://HOST:PORT")` was accepted. Found by the outside review of 3cd7f4d.

**Cause.** A server hangs up on a request beyond a token's scope, which looks like a failure of the network. An address was only checked for a port.

**Fix.** Both commands look at the token's scope first. A list of addresses may hold no `/`.

**Test.** Two cases in `tests/cluster/test_credentials.py`.

**Cost.** None.
