# Two tenants that lie about due times stop a third tenant's restores

**How it shows.** Two read-only tokens read at full speed from a node with a capped link, and say that their reads were due an hour ago. 15 of 15 restores of a third tenant end as `overloaded`.
With true due times, or one such tenant, all are whole.

**Found by** a tester of [the fix for tokens that sit on their turns](turn-starve-many.md). It is older than that fix.

**Cause.** Each liar may have half of the turns, and among tenants that hold less than half, the earliest due time wins.

**A first fix** alternated spells of one second of the link's time: in one the earliest due time won, and in the next the token whose last turn was longest ago. A tester of it found two gaps.
It shared out turns, and a reader chooses how large its turn is, so two liars that asked for 2 MiB at a time still stopped a restore of 16 MiB. And the spells of six nodes were out of step, so a
restore from all of them waited up to seven times as long. It also left out Puts: two tenants whose Writes said that they had waited an hour had 3 of 3 Puts of a third refused.

**Fix.** A node cannot tell a lie from the truth, so it counts bytes. Half as many as a turn moves are owed, in equal parts, to the other tokens that wait. One that is owed 8 ms of the link's time goes first,
and pays with all the bytes of that turn (`LinkQueue::ShareOut`). Nothing that a client says enters this account. There are no spells any more. Puts had such an account too, which [was undone](honest-puts-all-refused.md).
Only half is owed, since with wholly equal shares every restore of an overloaded link would begin and none end.

On a very busy machine, the restore of 16 MiB now takes 2.3 to 2.8 s of its 5. The restore from six nodes takes 1.1 to 1.4 times as long as beside honest readers.

**Cost.** None with one token. Honest tenants that offer 1.5 times what two capped links carry had 465 of 1,070 restores whole before, and 492 with an early form of this fix, which is within the noise.
Each booking looks at every waiting token. A token's first turn can take 16 ms for each token that waits, which with more than 60 is longer than a spell.

**Still open.** The account covers only bytes that move in turns. A read of under 128 KiB needs none, and one that outlasts its turn, or is of many megabytes and so moves to a slower lane, goes on beside the
others. Such reads share the link by connections, so two tokens with 32 or more each still stop a restore of 16 MiB, whatever they say of due times: `tests/bugs/turn_long_steps.py two small`, which is expected to fail.
What is left to try is to make a narrow token's connection wait for a turn after every step that it has sent, also in the middle of an answer. That was not built: such a wait holds an SSD's buffers, and a reader takes its silence for a slow node.

**What remains otherwise.** N liars can hold a token to 1/(2N+1) of the link, and a restore that needs more than that within its timeout fails. The notices between the
nodes of one server know no tokens, so a liar on one node can make its neighbour's restores give way for the two seconds that any notice can.

**Tests.** `LinkQueue.NoNumberOfTokensThatLieAboutDueTimesStopsAnother` and `LiarsLeaveAnotherItsShareOfTheBytesAtAllTimesHoweverLargeTheirTurns`. In `tests/bugs`: `turn_liars.py` alone and with `pool`, `crowd`, `crowd own`
and `crowd owner`, `turn_long_steps.py two`, and `put_turn_liars.py`.

**Since then,** [one window in bytes](../one-window.md) has replaced turns, and closed what was open here. Its tests are the `link_*` and `put_*` scripts of `tests/bugs`, `surge_wasted.py` and `heavy_tenants_refuse_light.py`.
