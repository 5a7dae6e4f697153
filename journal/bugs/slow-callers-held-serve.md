# Slow callers could shut routers out of `kvtarn.serve`

**Found by** the developer who [bounded its memory](serve-took-all-memory.md). 256 callers with no token that sent half a line held every connection. Two with a token that stalled in large bodies made others get 503.

**Cause.** `http.server` gives each connection a thread, and the server turned newcomers away once all were taken. Room for bodies was likewise first come, first served.

**Fix.** aiohttp now serves, as the extra `kvtarn[serve]`. A new connection displaces the oldest that has shown no good token, and one that shows a token displaces the oldest that has.
A body that is still arriving after half of `--timeout` loses its room if another needs it. Unknown tokens are checked on eight threads of their own.

**Tests.** `test_slow_callers_cannot_hold_all_connections` and `test_a_slow_body_gives_up_its_room_to_one_that_waits`.

**Cost.** A dependency. A request may have 64 headers of 8 KiB, where it had 64 KiB in all, and one of HTTP/1.1 must have a `Host`.
On a busy machine, two runs each, the median probe of 20 keys took 2.4 and 3.1 ms, against 2.4 and 2.5. One of 16,000 keys took 55 ms, against 57.
