# Shedding whole lookups

**Problem.** A call needs all its answers. Calls that asked together shared the servers evenly, and each server shed frames by itself, so past capacity most work went to calls that timed out.

| Change | Result |
|---|---|
| A client asks for 8,192 keys of its Lookup calls at a time. The newest call goes first once the oldest has waited 100 ms. | Of calls of 4,096 keys, 27 to 30 were answered in 0.5 s one after another. Of a burst of twice as many, 34 to 43 were (five rounds, `check` build). |
| The same, always oldest first | Under lasting overload each call begins as its time ends. It is the mutant `oldest_call_first`. |
| Servers take restores' lookups, and those of calls that have had other answers, before new ones | At twice the full load, three servers restored 104,000 chunks a second against 122,000 at the full load, which is 86%. Only 79,000, or 65%, had their answers within 0.5 s. They also stored 27,900 Puts. One run of b25cfaf, and none without this change. |

## A client that lies

A server cannot check the mark. The figures are a modest client's longest wait beside a flooder, in the model of `AFlooderGainsNothingByCallingItsLookupsUnderWay`. Beside an honest flooder it is 17 ms. No real pool has tried this.

| Rule | Beside a liar |
|---|---|
| Believe it | 86 ms, with some lookups shed. The liar is served a quarter more. |
| New lookups earn the right to mark others | Not built. An engine's ranks restore what another process has looked up. |
| A marked frame stays in its line's share until its turn would have come | 26 ms: one share was ahead already, and a second passes. |
| Also, a line with 4 KiB in that share has its marks ignored | 21 ms, because of the frames that it had queued before |
| **Also checked when a frame is taken** (0ab1d8b) | Within 1 ms of the honest case, and the liar is served within 1% as much |

A client that asks for little can still go first by lying, with 4 KiB and one frame at a time.
