# A client whose token began with `#` went on with none

**How it showed.** `Client(address, token="#...")` stored an object in a pool that had no token. A client with a token must refuse a pool that cannot prove itself.

**Cause.** Once comments were skipped, that text held no token. Commands and token files checked for this, and the client's `token` did not.

**Fix.** The client refuses it, and says why.

**Test.** `test_a_client_does_not_take_a_comment_for_no_token`, in `tests/cluster/test_token_files.py`.
