# A path that had grown longer was taken for a queue

**Found by** a tester of the fixes to recovery, which had caused it. Once a client's round trip had grown to 220 ms, six of six restores of 4 MiB timed out on idle links.

**Cause.** `Pacer` took all growth over the kernel's least round trip for a queue of its own making, and held the connection to 136 KB/s. The kernel keeps that least for five minutes.

**Fix.** The pacer tests its guess. What it allows doubles while the round trip stays put and nothing is lost. A real queue either grows or overflows, and either takes the allowance back.
After three doublings the present round trip counts as the least. Without that last step, jitter kept undoing the doublings, and restores took 0.8 to 4.3 s.
A window of a few seconds for the least round trip lost: a standing queue would become the new least, and then grow again by 100 ms in each window.

**Tests.** `tests/bugs/longer_path_throttles.py` and `PacerTest`. `readers_get_node_given_up` still guards the pacing.

**Cost.** The first restore after such a change may still time out. It did so with no pacing too.

## Sound nodes were then taken for silent

**Found by** reading the test's times. Of the restores that it allows 5 s, some took 4.6 s.

**Cause.** The leeway followed the idle round trip, which is believed only after hundreds of pings. So it stayed at 33 ms on a path of 220. A reader left a sound node for the parity, came back, and left again.
That also ended their connections, and new ones began slowly. Each such bout cost about 3 s, and any restore could have one.

**Fix.** The leeway is at least three times the quickest of the last four pings. One quick ping undoes that, so a lone slow node gains little by it.
Only keeping the connections for a round trip longer lost: 3 runs of 24 still had a restore of over 4 s.
With the fix, the slowest judged restore took 1.6 s in the median of 46 runs, and over 3 s in one. In that run all six took 3.5 to 4.5 s, for a cause that was not traced.

**Test.** `Fetcher.TheLeewayFollowsALongerPathButNotOneLatePeer`.

**Cost.** One bout remains, since a short restore sends only one ping. While all pings are slow, a silent node is left later, after 0.5 s at most.
