# A flood of requests slows other tenants, though it moves no bytes

**How it showed.** A read-only token closed and opened 500 reads in every frame. Another tenant's median restore of 32 MiB went from 14 ms to 230 ms beside 8 such connections, and to 1,152 ms beside 64.

**Found by** floods of each kind of entry, on one node on loopback. The pool and both tenants shared four cores. Each figure is of one run.

**Cause.** A loop stays at a connection for 8 MiB of work, and counted each frame as 64 KiB, however many entries it had. Loops also take turns by connection, and not by tenant.

**Fix, in part.** Each byte of a narrow token's header counts as 512. The two waits became 98 and 195 ms. **That is still open,** since the aim is three times the normal wait. It needs a share of the loops' time for each tenant.

Two other floods pass that aim too, and have no test yet.

- 400 reads of an SSD that each pull one byte, and are then replaced, took a restore from that drive from 31 to 127 ms. We guess that it lost its read-ahead.
- Lookups on 64 connections that claim to be under way took a restore's p99 from 22 to 191 ms. The same flood without the claim gave 25 ms.

**Test.** `tests/bugs/frame_flood.py`.

**Cost.** A narrow token's connection gives up its loop after a header of 16 KiB. What that costs an honest client was not measured.
