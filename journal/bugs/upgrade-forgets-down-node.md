# An upgrade from 0.2.0 forgets a node that was given up

**How it showed.** A node was given up under 0.2.0, and the three metadata servers were then upgraded one by one.

1. With etcd down, 60 Removes were confirmed. After a power cut the node brought 40 of the objects back.
2. After 4,600 Removes of other keys, the node lost all that it held. While a node is gone, 16,384 should be remembered.

**Found by** a tester of the operator's tools.

**Cause.** Release 0.2.0 tells neither etcd nor its peers of the nodes that it has given up, and the shards' logs no longer name them. So no new server knows that one is missing.

**Fix, of the first.** The first swap after one by 0.2.0 sets a flag in the pool's record, and while that is set, no Remove is confirmed without etcd. A server clears it once it has seen it for an hour,
which is how long a node that is gone is remembered. Restarts can lengthen that time, and never shorten it. A first form kept the time of day there, and a tester ended the hour with a clock that was two hours fast.

**The second stayed open until [no Remove was forgotten any more](undated-drive.md),** for [the same reason as with one server](undated-drive.md). Release 0.2.0 may have confirmed a Remove of the node's objects after giving it up, which leaves nothing in
the log either. Only the horizon then keeps those objects away, so to hold it back would turn a miss into a wrong answer. With the horizon left where it was, 33 of 100 removed objects came back.
Learning the node's name from a server of 0.2.0 would do the same.

**Tests.** In `tests/upgrade/test_horizons.py`, `test_no_remove_is_confirmed_without_etcd_and_a_node_that_the_last_release_gave_up`, and both cases of
`test_a_node_that_was_given_up_before_three_metadata_servers_were_upgraded`, of which one is expected to fail. Also `Upgrade.IsRecentUntilAServerHasSeenAnHourPassWhateverItsWallClockSays`.

**Cost.** One field in etcd. In that hour Removes fail while etcd is down, even if no node is missing.
