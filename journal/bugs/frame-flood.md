# A flood of requests slows other tenants, though it moves no bytes

**How it showed.** A read-only token closed and opened 500 reads in every frame. Another tenant's median restore of 32 MiB went from 14 ms to 230 ms beside 8 such connections, and to 1,152 ms beside 64.

**Found by** floods of each kind of entry, on one node on loopback. The pool and both tenants shared four cores. Each figure is of one run.

**Cause.** A loop stays at a connection for 8 MiB of work, and counted each frame as 64 KiB, however many entries it had. Loops also take turns by connection, and not by tenant.

**A first fix** counted each byte of a narrow token's header as 512 of a visit. The two waits became 98 and 195 ms, since 64 connections still got 64 turns.

**Fix.** Each narrow token has a budget for headers on each node (`peer/sockets/request_budgets.h`), and its connections are not read while it is in debt. In three runs of 500 restores beside 64 such connections,
the p99 went from 26, 24 and 21 ms to 25, 27 and 21. The budget is in bytes and not in measured time, which would charge a token for a thread that was preempted.

Two other floods passed the aim of three times the normal wait. They have no test, and were not tried again.

- 400 reads of an SSD that each pull one byte, and are then replaced, took a restore from that drive from 31 to 127 ms. We guess that it lost its read-ahead.
- Lookups on 64 connections that claim to be under way took a restore's p99 from 22 to 191 ms. The same flood without the claim gave 25 ms.

**Test.** `tests/bugs/frame_flood.py`.

**Cost.** By calculation, a narrow token gets about 15,000 tiny reads a second from one node, even an idle one. Reads and writes of 256 KiB pay for themselves.
