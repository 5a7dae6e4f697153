# A drive that hung on one key held up the Removes of others

**How it showed.** While a drive could not erase a key that was being removed, no other Remove of that shard was confirmed: until its client gave up, or the drive was given up after 30 s.

**Found by** [the design's own notes](../remove.md), and named by the outside review of 3cd7f4d.

**Cause.** A shard has one batch of Removes out at a time, and a node answered for all of it or not at all.

**Fix.** Once a drive lags or refuses writes, its node answers with the keys that it has yet to withdraw. The leader confirms the others, and leaves the horizon where it is.
The client of an unfinished Remove asks again. A leader of release 0.2.0 would take such an answer for a whole one, so the request says whether it is allowed.

**Test.** `Remove.OneThatADriveHangsOnIsNotConfirmedAndHoldsUpNoOther`, with the deliberate bugs `one_key_holds_up_its_batch` and `unfinished_remove_confirmed`.

**Cost.** Two fields of protocol 5. The others still wait until the drive counts as lagging, which takes 3 s the first time, and 0.25 s in the minute after that.
