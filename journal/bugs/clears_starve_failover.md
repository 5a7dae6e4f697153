# A stream of Clears kept a failover from happening

**Found by** a tester of the metadata servers.

**How it showed.** One server was 10 ms further from etcd than the others, and a client cleared in a loop. When a third server died, 115 of 300 keys
were unavailable for as long as the Clears lasted. A far server that restarted could not join either.

**Cause.** A swap lands only if no other has since its server last heard from etcd. Nothing gave the far server a gap that long.

**Fix.** Each server tells the others how many of its calls in a row were overtaken, even before it has joined. From two on, a server with a lower count
plans no Clear, quota or order (`control/swap_turns.h`). The keys are back 0.11 s after the kill, and the restarted server joins in 0.2 s.

**Options that lost,** on paper.

- *Pace the pool token's Clears.* Any fixed pause is too short for some distance, and too long for every other pool.
- *Let any server drop a dead backup.* That changes who may edit a shard's set (R9), and helps no server that is joining.

**Cost.** A stream of Clears now pauses for two or three of the farthest server's round trips to etcd, again and again. A single Clear does not.

**Test.** `tests/bugs/clears_starve_failover.py`, also with `rejoin`, and `Clear.AStreamOfThemLetsAFarServerDropADeadBackup`.
