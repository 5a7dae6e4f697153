# A storm beside a cut-off node had no winner

**Found by** a tester's check of the clients' record.

**How it showed.** One node was cut off from the writers alone. Of 144 Puts of 12 keys, 50 to 69 were refused after 5 s, and some keys were stored by nobody.

**Cause.** Only the holder of a claim meets the node. It gives the claim up to go round it, and each heir then lost another 1.5 s in the same way.

**Fix.** An Abandon names the nodes that have failed its writer. The leader keeps them for 5 s for each key that has waiters, and places heirs as if they had
named those nodes themselves (`writes/warnings.h`). If that gives no layout, the heir is placed as usual.

| Case | Before | After |
|---|---|---|
| 12 writers for each of 12 keys | 50 to 69 of 144 refused | none, in 1.6 s |
| 900 writers for each of 4 keys | 969 and 1,693 of 3,600 | none, in 1.7 s |
| One rack of four is cut off | 113 of 144 | none, in 1.6 s |
| The same three nodes, with no labels | 36 of 144 | none, in 4.6 s |

**The option that lost,** on paper, was to let the writer keep its claim. A writer whose own link is at fault would then hold the key through all its six
attempts, against waiters that could store it.

**Cost.** Without labels, each cut-off node that no earlier ticket named costs the key another 1.5 s, where a lone writer pays 0.75 s.

**Test.** `tests/bugs/storm_at_cut_off_node.py`, also with `crowd` and `rack`, and `Partition.HeirOfAClaimGoesRoundTheNodeThatFailedItsWriter`.
