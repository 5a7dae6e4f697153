# Packet loss stopped repair

**How it showed.** Every node's link lost 10% of its packets, and a node died. In 300 s, 0 repairs ended and 344 failed, and the next death lost about half of the objects.
A plain TCP stream between the same nodes carried tens of MiB meanwhile. One repair needs 4. At 7%, 3 of 15 had ended after 48 s.

## Causes

Sockets alone, with no kvtarn, showed the first two. Each row is six streams for 20 s, across two links that each lose 10% both ways, on Linux 7.3.

| Sender | KB a second | Longest silence, s |
|---|---|---|
| CUBIC | 7 to 116 | 3.5 to 13 |
| CUBIC, least pause 50 ms | 11 to 97 | 2.6 to 10.5 |
| CUBIC, least pause 10 ms | 45 to 239 | 1.7 to 5.1 |
| BBR | 19 to 3,637 | 0.7 to 11.5 |
| BBR, least pause 50 ms | 159 to 55,925 | 0.1 to 9.8 |
| BBR, least pause 10 ms, longest 1 s | 877 to 38,043 | 0.1 to 4.1 |

1. **kvtarn had swapped the host's BBR for CUBIC,** which is a third faster on a sound link ([moving bytes](../moving-bytes.md)). The plain stream that "got through" used BBR. With CUBIC, a rebuild's 4 MiB take over two minutes.
2. **Whatever the tuning, TCP falls silent for seconds.** A copy was cancelled after 2 s of silence. Behind that stood two more limits of 5 s: the kernel's `TCP_USER_TIMEOUT`, and the source's wait for a stalled visitor.
3. **A copy that was cancelled threw away all its bytes.** So it had to get 4 MiB with no such silence, and never did.
4. **A trickle could pass for silence** (read in the code, and not seen alone). A reader sets `SO_RCVLOWAT` by the rate that it last had, so part of a frame can lie unread in the kernel.

## Fix

- A repair's read outlasts its connection, and goes on from the byte that it lacks (`ReadCall::Persist`). A connection that is silent for 2 s is replaced. So the limits of 5 s can stay, and they still protect a node from its visitors.
- The wait for a silent source grows with what the copy would lose (`node/copies/patience.h`).
- A connection that loss is starving goes back to the host's congestion control, with a least pause of 50 ms (`peer/sockets/loss_watch.h`).
- Each review of a connection in mid-frame reads what has come.

Seven nodes, 20 objects, one death or one drain, on four busy cores. A dead node is given up after 13.5 s, which these times include. They are single runs, unless a count is given.

| Loss on each link | Work | Before | After | A plain stream meanwhile, after |
|---|---|---|---|---|
| 7% | 4 MiB in pieces | 3 of 15 in 48 s | All in 24 s | 27 MiB |
| 10% | 4 MiB in pieces | None in 300 s | All in 38 and 44 s | 3.5 and 14 MiB |
| 10% | 4 MiB, two whole copies | 0 of 6 in 45 s | All in 32 s | 51 MiB |
| 10% | A drain | 3 moved in 46 s | All 14 in 15 s | 10 MiB |
| 15% | 1 MiB in pieces | | 14 of 15 in 79 s, when the run ended | 0.1 MiB |
| 15% | A drain, 1 MiB | | All 14 in 41 s | 5 MiB |
| 20% | 256 KiB, default layout | | All 6 in 56 s | Under 0.1 MiB |
| 20% | 256 KiB, two whole copies | | All 6 in 50 s | 0.1 MiB |

Calls of 4 MiB with a timeout of 30 s, from a client on a sound link. At 10%, restores took 0.1 to 6.2 s before and up to 1.2 s after. Puts took 0.9 to 6.2 s, with one of seven refused, and now take up to 3.8 s, with none of 29 refused.
At 15%, eleven of each all succeeded, in up to 7.7 s.

The main job is no slower. In three alternating pairs of `bench replay --scale 0.125 --seconds 10` on a busy machine, the mean wait over a perfect link's was 1.21, 1.23 and 1.15 before, and 1.21, 1.19 and 1.12 after.
The p99 was 349, 332 and 529 ms before, and 405, 335 and 498 after.

The parts were not timed one by one on real links. In the simulator, which has no congestion control, either of the first two alone leaves a rebuild unfinished after 30 minutes. With both it takes about four.

## Options that were not taken

- **A longer fixed limit.** At 20% the silences passed 18 s, and every repair from a stuck source would wait that long.
- **Resuming at the last whole block,** as a restore does. A block is 256 KiB, which at 20% takes over a minute. And a rebuild XORs in place, so the bytes after that block cannot be fetched twice.
- **Letting the ticket go overdue, and the leader order a twin.** Twins that share a connection fall silent together, so they would pile up, and each holds memory.
- **A least pause of 10 ms, or a longest of 1 s.** Both were quicker in the table. But the first is below the 40 ms for which an acknowledgement may be delayed, so a mended link would go on looking lossy. The second would flood a queue that holds seconds.

## The simulator

Its network had lost single messages, and had repeated payload every 25 ms for ever. So it could not show this. Now each process has a link with a rate and a queue, which messages and payload share, and losses bring pauses that double (`tests/sim/ports.h`).
A connection has one packet on its way at a time, so this models TCP's pauses and not its window. With these links, 45,000 seeds, 2,000 with restores and 1,000 of an operator found nothing new.

## Left

- At 20%, trials time out, and `kvtarn status` says of sound nodes that they cannot move payload. Repairs went on.
- A Put or a restore still gives up on a node after 1.5 s of silence.

**Tests.** `tests/bugs/lossy_links_stop_repair.py`, `tests/sim/scenarios/lossy_test.cc`, `tests/unit/peer/flows/repair_test.cc`, and the mutants `copy_ends_with_connection` and `fixed_time_ends_copy`.
