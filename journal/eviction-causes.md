# Who answers for what leaves memory

**Problem.** A node asked for a cause only when its drives had no space. What the write budget or the pace refused was taken for the Puts' doing.
So [a fan-out copy](bugs/fan-out-evicts-beside-room.md) and [one hung drive](bugs/one-slow-drive-evicts.md) evicted beside room.

**Decision.** `EvictionRule::WishFor` has one way out for an eviction, and it takes an `EvictionCause`. The two causes that blame Puts need a Put that waits, or
that came last. The cause is not sent to the leader, which could not check it. The simulator does not take the node's word either: it builds pools in which no cause can hold.

These options were weighed, and only the last of each table was built.

| For what a fan-out copy pushes out | |
|---|---|
| It stays, and the copy waits. | Readers stall for a second, and a copy stands before every Put in the line. |
| Copies use only free memory. | That is an eighth of a warm node, and 2 GiB at most, where they had half. |
| A loan without limit, as for repairs. | Puts fill what the copies leave, the next crowd pushes that out on loan, and no Put ever meets the budget. |
| **A loan up to the memory's size, and then only free memory.** | Copies answer for the bytes by which they have grown, so one small Put beside a crowd does not answer for it all. |

| Once that loan [is spent](bugs/spent-loan-fails-crowd.md) | |
|---|---|
| Copies evict what the budget refuses. | That is the first bug again. |
| Keep half of the memory free from then on. | The next small Put would evict all of that. |
| **Keep free what the second half of the loan has emptied.** | Nothing leaves memory for it that the loan has not paid for. |

| For what [a promotion pushes out](bugs/prefetch-after-put-evicts.md) beside Puts | |
|---|---|
| Promote only while the budget is ample. | A busy node's never is, so what is hot would stay on SSD for good. |
| Share the copies' loan. | One prefetch would take the room of the next crowd. |
| **A loan of their own, of the same size.** | Promotions then get half of the allowance, in the long run. |

| For one slow drive of several | |
|---|---|
| A window and a pace for each drive. | A demotion's drive is chosen only when the leader's order comes, after the window has been charged. |
| Call a drive slow after 250 ms, not 3 s. | A saturated drive would never count as behind, and Puts would be refused. |
| **Compare it with the node's other drives.** | Nothing changes for a node with one drive, or whose drives are all equally busy. |

**A wrong guess.** The first scenario for the loan's limit borrowed nothing, until its objects had one replica
each: with pieces, other nodes' evictions make the room.
