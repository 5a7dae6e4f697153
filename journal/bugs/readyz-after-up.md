# Two tests asked for `/readyz` too soon

**How it showed.** On busy cores a node's `/readyz` said 503 straight after `kvtarn up`, in 5 starts of 15, and 200 at most 60 ms later. `readyz_stale` then reached no verdict, which fails the suite.

**Found by** the check of the promises.

**Cause.** `up` goes by the metadata server's view, and the node's own may be a heartbeat behind. No promise says otherwise, so the tests were wrong.

**Fix.** `tests/bugs/readyz_stale.py` and `tests/cluster/test_http.py` first wait up to 5 s for readiness. What they judge is unchanged.
