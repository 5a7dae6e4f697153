# Near copies evicted from a pool with room

Found and fixed before 0.6.0. [The script](../../tests/bugs/near_copies_evict_beside_room.py) stores 420 objects in six nodes, two thirds of whose memory they take.
An engine on each node restores 96 of them over and over, and a few more are put.

| Objects lost | Without near copies | With them | After the fix |
|---|--:|--:|--:|
| No SSDs | 0 | 272 | 0 |
| SSDs of eight times the memory, nearly empty, with the default write budget | 0 | 113 | 0 |

The benchmarks had shown neither. Their pools are full, their drives have no budget, and what they lose is put again, which shrinks the near copies. Here nothing that was lost is asked for.

**Without SSDs.** Earned memory counts as used. Near copies earned the free memory, so the pool looked full, and the next Put gave each node its cause to evict. They then grew to three quarters of it.
Now all tokens together earn at most a sixteenth of the memory and a quarter of the drives. A node counts as full an eighth before it must evict, so a pool without SSDs that is not full loses nothing to them.
With drives of four times the memory or more, as in `agents`, the limit does not bind. The price is that a full pool without SSDs never gives near copies more than a sixteenth, however cold its replicas are.
Letting them earn more once replicas alone have filled the node was not built: nothing would bound the hits that it costs.

**With SSDs.** What near copies pushed out was charged to the write budget as if Puts had done it, and what the budget refused was evicted. Fan-out copies and promotions had had the same bug.
It is now written on loan, as theirs is. The loan also covers free memory that they earn, which displaces nothing until Puts come that would have filled it.
Growing only while the budget is ample was not tried: in a pool that writes as much as it may, that is never.
