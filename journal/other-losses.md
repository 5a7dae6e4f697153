# The other possible losses of 0.5.0

A review of 0.5.0 listed the losses that this journal admitted and the README did not. Each was to be fixed, or shown to be gone or outside the promises.
Every test of a fix below failed without it.

| Loss | Verdict | Shown by | Entry |
|---|---|---|---|
| Kept memory goes if the token changes everywhere with no overlap | A limit: the image cannot be told from one that a thief of the old token wrote | A proof; `test_an_image_that_was_refused_is_gone_once_its_node_has_served_the_pool` | [refused-memory-deleted](bugs/refused-memory-deleted.md) |
| Kept memory goes if a moved node pauses through its last 3 s | Fixed | `started_node_loses_image paused` | [started-node-loses-image](bugs/started-node-loses-image.md) |
| A stale memory image wins | Fixed | `stale_image_beats_fresh late` | [stale-image-beats-fresh](bugs/stale-image-beats-fresh.md) |
| `down` on a copied folder erases the other's memory | Fixed | `original_down_drops_copys_memory stopped` | [original-dir-clears-copy](bugs/original-dir-clears-copy.md) |
| Some flipped bits cost rows | Within promise 2: one leaf's replicas on one node. To keep them would revive erased rows. | A proof; `CatalogueBitTest` | [catalogue-bit-loses-drive](bugs/catalogue-bit-loses-drive.md) |
| A crash in mid-rejoin leaves an unusable etcd disk | Fixed | `up_fails_on_learners_disk` | [up-fails-on-rejoined-disk](bugs/up-fails-on-rejoined-disk.md) |
| A node that is down during the upgrade from 0.2.0 loses all | Gone: its objects are withheld until `kvtarn release NODE` | `test_it_waits_for_release` | [undated-drive](bugs/undated-drive.md) |
| A node that is rolled back to 0.2.0 and upgraded again loses older objects | Gone: an upgraded pool refuses that protocol | `tests/cluster/test_protocol.py` | [undated-drive](bugs/undated-drive.md) |
| An object with `keep_for` was evicted early | No failover or handover drops a wish. One that a busy leader turned away was dropped, which is fixed. That run's wish may only have been declined. | Three scenarios of `Keep` | [keep-for-turned-away](bugs/keep-for-turned-away.md) |
| Clears fail beside Removes on a slow etcd | Fixed | `removes_starve_failover disk` | [removes-starve-failover](bugs/removes-starve-failover.md) |
| Overload collapses a large pool, and it lost four objects | The loss is fixed: none in five runs. The collapse is open. | 1,808 nodes | [sixteen-racks-again](sixteen-racks-again.md) |
| A rebuild ends early below 2 Mbit/s; listing nodes are called absent; a restart cuts SIGTERM's wait short | Fixed | Scenarios and unit tests | [slow-link-leftovers](slow-link-leftovers.md) |
| Shedding drops Publishes or Removes | It loses nothing | A scenario | The same |
| A running node that is given up has its objects replaced | Outside the promises | An argument | The same |
| 0.4.0's janitors delete images in the Helm upgrade | Outside the promises: only of nodes that were already down | Read, and not run | [janitor-replacement-drops-memory](bugs/janitor-replacement-drops-memory.md) |
| Repairs do not wait for the room of a node that starts after a release | Fixed, for ten minutes | A case of `tests/bugs` | [awaited-room-not-counted](bugs/awaited-room-not-counted.md) |
| The gate takes a failing drive for a hung one | Fixed | A case of `tests/bugs` | [gate-read-only-drive](bugs/gate-read-only-drive.md) |
| "All was given back" can be false | Gone, with that claim | | [slack-and-fences](slack-and-fences.md) |
| A rewrite of Removes races a write-back; quotas return from a list that 0.4.0 shortened | Limits, among the promises | An argument, with no test | The same |
| PhiMoE's scale; tokenizer settings | Fixed | The adapters' tests | [files-named-by-path](bugs/files-named-by-path.md) |
