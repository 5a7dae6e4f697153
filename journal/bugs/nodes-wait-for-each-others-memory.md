# Nodes filled up with pieces that waited for each other's memory

**How it showed.** Puts were refused while links were half idle, and far fewer with larger nodes ([the runs](../one-window.md#why-puts-were-refused)).

**Found by** [a model of the fleet](../short-queues.md#how-it-was-measured), in which about one run in ten refused 4% of its Puts, and the rest under 0.5%.

**Cause.** A piece holds memory until all five of its object are stored. Each node gave memory in the order in which writes asked for it, and those orders differ. So two nodes could each be full of pieces
whose siblings waited in the other's line, until a write's time ran out.

**Options.** In the model, with nodes an eighth smaller and twice as much on offer; the mean of three seeds.

| | Puts refused | A Put's mean time, s |
|---|--:|--:|
| In order of asking | 1.07% | 1.06 |
| **The oldest publish first** | 0.07% | 0.93 |
| That, and 15% of memory kept for the oldest | 0.07% | 1.01 |
| That, and in place of the 15%, a fifth of what older publishes hold | 0.03% | 1.03 |

**Fix.** The second. A write passes only writes of its own token, so a false age gains nothing. It was not measured alone on real nodes.

**Test.** `ATokensOldestPublishGetsSpaceFirstButPassesNoOtherToken`, and the mutant `space_goes_by_arrival`.

**What is left.** Publishes of different tokens, or an old one that offers late, can still wait for each other. A write that gets no memory for a second is then placed anew, as before.
