# An empty `KVTARN_TOKEN` started an open pool

**How it showed.** `KVTARN_TOKEN=$(cat missing) kvtarn up` made a pool without a token.

**Found by** the review of 0.4.0, as a lead.

**Cause.** An empty variable counts as absent.

**Fix.** A server or a new pool that would have no token is refused if a token's variable is there. `LocalPool` now leaves the variables out.

**Cost.** Whoever emptied the variable to mean no token must unset it.

**Test.** `tests/bugs/empty_token_opens_pool.py`.
