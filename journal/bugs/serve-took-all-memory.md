# One small request with no token took gigabytes in `kvtarn.serve`

**Found by** a tester of the clients. 92 KB took 923 MiB, and 240 KB took 3.8 GiB.

**Cause.** The server built every key, of any length, before it looked at the token. It also buffered anybody's body, and 6 MiB of headers for each connection.

**Fix.** The pool must accept the token before a body is kept. The namespace is in the body, so the server tries the token on any, and takes "not for that namespace" as proof that it is genuine.
Headers, brackets, hashes, chunks and suffixes each have a bound, all bodies together have 40 MiB, and only the keys that a call takes are built.

That check needs a client that has found the pool, which could take longer than a probe waits, and such a client was dropped each time. So a check against outside sources had seen "timeout" for ever.
Eight such clients are now kept.

**Tests.** `test_nothing_is_parsed_or_kept_for_a_caller_without_a_token`, the bad requests after it, and `test_a_client_that_is_slow_to_start_is_kept`.

**Cost.** A token's first request makes one more client. Slow senders can still hold all 256 connections.
