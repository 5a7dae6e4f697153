# A network that passed too few packets was offered ever more

**Found by** a tester of the system's limits, as a small form of [the collapse at full size](../where-the-time-goes.md).

**How it showed.** 200 nodes and 40 clients, with two thirds of the packets that the load needs passing into each metadata server. The table has single runs of 20 s, on busy cores.

| | Packets offered, of 2,300 that pass | Restores whole | Publishes stored | Absences |
|---|--:|--:|--:|--:|
| Before | 4,740 | 33% | 2% | 744 |
| What pools of 500 callers did: later and fewer detours | 4,360 | 81% | 24% | 460 |
| Also no detours, and a sixth of the pings | 3,420 | 98% | 93% | 11 |
| **Congested servers say so** | 3,310 | 99.97% | 93% | 15 |
| **Also they wait 3 s for a heartbeat** | 3,300 | 100% | 95% | 1 |
| Also [more time to confirm a publish](late_server_fails_puts.md) | 3,240 | 100% | 99.6% | 0 |

**Cause.** Most packets were the nodes'. Each lost one looked like a cut. So nodes pinged, and took detours, whose packets reach the servers twice. The guard against that was only for large pools, and each caller had to tell loss from its own few pings.

**Fix.** A server tells from all its heartbeats, and says so in its pongs. Callers then wait five times as long before a ping or a detour, and clients 600 ms before they repeat a request or ask for the map.
That replaces the callers' own guess. The server also allows heartbeats 1.5 s more.

**Cost.** While at least eight heartbeats and 2% of all are late in each half second, and for 10 s more, a detour takes 2 s, and a dead node is absent after 3 s. Large pools no longer delay detours on a sound network.

**Tests.** `Overload.LossOfPacketsSetsOffNoDetourAndMakesNoNodeAbsent`, `CongestionTest.*` and `RoutesTest.*`.
