# While only the nodes were out of reach, every hit waited

**How it showed.** A firewall dropped an engine's packets to the nodes. Each request then waited 1.4 to 1.7 s in SGLang and 5.0 to 5.7 s behind LMCache, for as long as the fault lasted. In a whole outage, one request a second waited 0.5 s.

**Found by** a tester of the engines.

**Cause.** Lookups and loads shared one count of silences, and the answered lookup before each load cleared it. The call that tested a silent pool was a request's own.

**Fix.** An answer clears only the silences that it disproves, and a thread makes the retries: see `engines/_breaker.py`.

| Option | Why not |
|---|---|
| A second count for loads, with a request as the retry | That request would wait 5 s, once a second. |
| A request starts the retry, and does not wait for it | After an idle time, the first request would miss although the pool was well. |
| Stop the lookups too while loads are silent | Retries would have one key for ever. If its node stayed out of reach, the others would go unused. |

**Test.** `tests/python/test_adapter_breaker.py`. It replaces the test of the old retries, in which a request was admitted once a second.

**Cost.** A thread during an outage, which reads one object a second at most. Near copies are not used meanwhile.
