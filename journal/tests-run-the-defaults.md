# The tests run what ships

**The problem.** The harness turned near copies off, since a test's nodes are on its clients' machine, and a near copy would answer the reads that the test is about.
So 29 of 1,121 tests of real processes ran the defaults. Three of the losses that testers found in 0.6.0 needed near copies to show.

**The decision.** They are on. A test that must do without says why, in a mark or a call that has no form without a reason.

To turn them on is not enough, because a test can then pass for the wrong reason: a near copy answers for an object whose pieces are gone. Two things guard against that.

- `missing()`, which most tests judge by, reads a key again if a near copy answered, through a twin of the client that has none.
- One run of 654 entries noted every other `get` or `restore` that a near copy answered. Those tests were read. The ones about links, relays, drives or the ranks' own keeper opted out, whether or not they had failed.

To run each suite both ways lost: CI would take a third longer.

**What that run found.** 17 entries failed, on cores that other work was using.

| Entries | Cause |
|---|---|
| `crowd_after_clear_evicts` | A bug: [readers evicted](bugs/near-reads-evict.md). |
| `cluster.node`, `overload`, `pieces`, `restore`, `run_members`, `slow_node`, `shared_buffers`; `monitoring.status_page`; `python.adapter_reports`, `buffers` | A near copy answered a read that had to cross a link. Those tests opt out. The ranks' common tests now run with both keepers. |
| `client_busy_no_memory` | The script set its limit from a size that it had read before the client mapped 256 MiB of near copies, and so far below what the process had. Forced, that hung every time. It now reads the size again. |
| `cluster.warm_restart` | It damaged the start of the image, where no object lay any more. It now finds an object's bytes. |
| `python.types` | The run's own instrument. |
| `demotion_outruns_verdict`, `longer_path_throttles`, `stuck_node_is_no_source` | Their clients have no node, so near copies play no part. Their timings failed at a load of 150 on 32 cores. |

**Tests that had stopped reaching their bug.** Two readers on one server once got a relay, and three scripts still counted on that. `held_relay_blocks_tenants`, `relay_liar` and `slow_own_relay` now gather a crowd, and fail if there is none.
The test that a writer's node takes a piece is back. The count of packed bytes is exact again, but for Puts that were sent twice.
