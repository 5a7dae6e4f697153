# A restore that one node had turned away went on at the others

**Found by** CI, where `test_three_times_the_capacity_wastes_little_of_it[restores]` failed once. Its output was lost. In repeats only the checks of goodput failed, which ask for 80% of the links.
0.4.0 failed as often.

**How it showed.** Whole restores got about 89%. Of the surge's 180 restores, 9 to 26 got only some chunks.

**Causes,** from a trace of each job's grants and refusals at both ends.

1. A node refuses only the ranges that have been pulled. The replica's other ranges stayed in the client's line, and were often served later, for a chunk that could not be whole.
2. When a chunk failed, the earlier ones kept their places at the other node. Their first bytes came up to 0.8 s after the refusal.
3. [The last fix](one-node-begins-what-another-refuses.md) gave a restore a later limit at a node, the longer it had waited in its client's line. Such restores passed others that were already let in.
   Those were then turned away, after the other node had begun them.

**Fix.** A refusal cancels the replica's other ranges. A restore that is cut short ends at once, if it has asked for a fifth of its timeout and has no byte. And a node judges an arriving restore
with the margin of its whole timeout, but still keeps one that it has let in until the later limit.

| Whole restores' share of the links, on five shared cores | Runs | Failed | Least | Median |
|---|--:|--:|--:|--:|
| Before, 8 pools at a time | 8 | 0 | 85% | 89% |
| After | 64 | 0 | 91% | 98% |
| Before, 8 at a time, with one pause of 50 to 300 ms | 24 | 5 | 71% | 86% |
| After, 12 at a time | 24 | 0 | 90% | 97% |
| Before, 16 at a time beside a compiler | 15 | 6 | 51% | 82% |
| After | 18 | 4 | 48% | 95% |

In the last four failures the processes were starved: calls ended 0.2 to 0.7 s after their deadlines. So the test still needs its own cores.

**Options that lost.**

- Only the first two parts: a median of 95%, and 87% at least, in nine runs.
- Telling each node how many bytes the restore has yet to ask of it: 99% in place of 97%. But slow readers could then make an idle node look full.
- Judging by the client's mean rate and not its best, in place of the third part: 97%, and 88% at least. One slow node would have restores for the others turned away.

**Cost.** Under overload, some restores that got a few leading chunks now get none. A restore that reaches a busy node late is turned away a little sooner.

**Tests.** `RestoreCallTest.OneThatHasLongWaitedIsTurnedAwayWhole` and the three after it, `Sender.ARestoreThatWaitedInItsCallersLineGetsNoLaterPlaceForThat`, and the cluster test.
