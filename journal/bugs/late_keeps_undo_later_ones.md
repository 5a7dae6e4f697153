# A keep that had timed out undid a later one

**Found by** reading the fix of [an earlier bug](late-keep-cancels-wish.md). Each case then showed in the simulator.

| How it showed | Cause | Fix |
|---|---|---|
| A late `keep(keys, 0)` ended a wish that had been made again since | A wish kept its id | Each taking back changes the key's *mark* at the leader, and a wish takes the present mark as its id |
| A late wish was granted after `keep(keys, 0)` was confirmed | Nothing told it from a new one | After a taking back, a wish must show the present mark, which only an answer gives |
| A wish that outlived its publish did the same | The client went on asking | `keep(keys, 0)` drops those keys from such wishes |
| After 4,096 publishes had timed out, new calls were "overloaded" for 5 s | Their wishes kept their places | Such wishes have their own bound |

A leader keeps 4,096 marks at most, so keys share them. They are not in the log. A wish that is delayed on its way to a server that leads only later can still be granted.

**Cost.** A wish takes two round trips once a key that shares its mark has been taken back. The first wish for a kept object after a failover is logged, even if it lengthens nothing.

**Tests.** Four scenarios in `tests/sim/scenarios/keep_test.cc`, from `ATakingBackThatTimedOutEndsNoLaterWish` on.
