# A path that had grown longer was taken for a queue

**Found by** a tester of the fixes to recovery, which had caused it. Once a client's round trip had grown to 220 ms, six of six restores of 4 MiB timed out on idle links.

**Cause.** `Pacer` took all growth over the kernel's least round trip for a queue of its own making, and held the connection to 136 KB/s. The kernel keeps that least for five minutes.

**Fix.** The pacer tests its guess. What it allows doubles while the round trip stays put and nothing is lost. A real queue either grows or overflows, and either takes the allowance back.
After three doublings the present round trip counts as the least. Without that last step, jitter kept undoing the doublings, and restores took 0.8 to 4.3 s.
A window of a few seconds for the least round trip lost: a standing queue would become the new least, and then grow again by 100 ms in each window.

**Tests.** `tests/bugs/longer_path_throttles.py` and `PacerTest`. `readers_get_node_given_up` still guards the pacing.

**Cost.** The first restore after such a change may still time out. It did so with no pacing too.
