# One server's congestion made sound nodes absent at another

**Found by** a tester of the client, who attacked [an earlier fix](few-packets-collapse.md).

**How it showed.** The link into one metadata server lost packets for 6 s. Then eight nodes lost their way to another. That one called them absent, and lookups of saved keys said `unavailable` for up to 0.25 s.

**Cause.** A pong that spoke of congestion delayed the detours round every server to 2 s, but only the congested one waited longer for heartbeats. Callers also remembered it for 5 s after it had stopped waiting.

**Fix.** A caller waits longer only for a server that has said so. That server waits longer for heartbeats until its callers have forgotten.

**Cost.** A dead node is absent after 3 s for 15 s after congestion, and not for 10 s.

**Tests.** `RoutesTest.OneServersCongestionDelaysNoDetourRoundAnother` and `CongestionTest.HoldsSoonAfterManyHeartbeatsAreLateAndForAWhileLonger`.
