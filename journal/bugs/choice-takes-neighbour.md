# Three ways in which a new caller still took a neighbour's pool

**How it showed.** In each case one of the caller's addresses was stale, and another pool with nodes answered there.

| Case | Result |
|---|---|
| Two addresses, with the pool's first | `clear` emptied the neighbour, while `status` could show the pool. 0.4.0 cleared the first. |
| One name, and lookups that take 0.6 s | `clear` emptied the neighbour, and never asked the name's other addresses. |
| Callers started while no name resolved | 7 to 13 of 30 confirmed Removes acted on the neighbour, and 2 or 3 of 6 nodes joined it. |

**Found by** a tester of [the fix that weighs all addresses](unreached-stranger.md). The first case was a regression of that fix.

**Cause.** `PoolChoice` had no rule for a tie: the answer that came last was taken, and a survey went by the pools' ids. It also never knew when an address had been asked.
It counted every address's time from the first offer, and kept failures from before that offer.

**Fix.** Of equal claims, the one with the earlier address wins, for clients, nodes, commands and surveys. A failure or a silence counts only if the address was asked after
the first offer, and its time runs from that question. If every server that made an offer has failed since, the next offer counts as the first.

To refuse a tie lost, without a trial: it would shut out a caller with one good and one stale address, whose commands worked in 0.4.0.

**Cost.** Nothing for a pool that has most of the addresses. Otherwise an address that failed before the first offer is asked once more, so a command may wait twice for a hung one.
No message or format changed.

**Limits.** If the stale address of two comes first, the caller takes the neighbour. So it does if the first server has heard none of its nodes yet, since that is no tie.

**Tests.** `tests/unit/wire/meant_pool_test.cc` has all three cases, and `tests/bugs/tie_clears_neighbour.py` the first.
`slow_name_clears_neighbour` and `old_failures_choose_neighbour` depend on the machine's speed, so they are run by hand with `tests/bugs/one`.
