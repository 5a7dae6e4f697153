# Two stalled restores held up a rank's others

A rank pins two windows of the shared buffers at most, and a call one. Two calls whose fetches were waiting, as for a paused node, therefore left no room until they ended.
The keeper still answered pings, so the third call did not go around it.

A call that finds no room now reads directly once its rank has copied nothing for 400 ms. Going around at once would have made every third overlapping restore cross the link once for each rank.
`Sharing.ARestoreGoesAroundStalledOnesThatHoldAllTheRoom` failed before the change.
