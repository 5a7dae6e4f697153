# An object that was published with `keep_for` was evicted within its time

**How it showed.** A check of clients' records saw it once in 372,679 calls. The object had `keep_for=10`, under a quota, and was evicted after 3.2 s. Its leader and a second server were killed 0.15 s
after the Put had returned, and the survivor was handing shards back.

**What it was not.**

| Guess | Finding |
|---|---|
| "Stored" comes before the backups have the wish | No. The publish waits for the wish's answer, which waits for a round. `Keep.APublishWaitsUntilTheBackupsHaveItsWish` holds that round back. |
| A survivor drops the wish, or a handover does | No. `Keep.AWishOutlivesTwoServersThatDieAtStoredAndTheHandingBack` kills both at the very event, and floods the quota throughout. Both scenarios passed with no change. |
| The survivor counts kept bytes twice, and disregards all wishes | By reading, no: a report counts only while the record gives its server those shards. It would also have evicted the older kept objects first, and none of those went. |

**What is left is that the wish was never granted.** The Put took 67 ms of its 5 s, so the wish had an answer. There were two such answers, and the record cannot say which it was, since the counters died with the server.

1. *Declined, for want of room.* That is documented, and `keep_for` does not report it. The checker excuses it only if it reads the counter, which it does every 0.4 s. So it can blame the pool wrongly when the server dies sooner.
2. *Turned away,* by a leader that was shedding or stalled, or could not reach enough of the object's nodes just then. The client dropped the wish and told nobody. That is a bug.

**Fix, of the second.** The publish returns at once, as it did. Its wish then goes on like one whose publish has timed out, at the usual pace of repeats.
To make the publish wait was the other option. It lost because every Put to a pool that is down would then take its whole timeout.

**Test.** `Keep.AWishThatItsLeaderHasNoTimeForIsMadeAgain`, which fails without the fix.

**Cost.** A leader that is shedding is asked again, for at most 4,096 publishes of each client.
