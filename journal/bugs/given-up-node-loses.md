# A node that was given up loses its objects to Removes of other keys (open)

**How it shows.** A node is away until it is given up, and 20,000 Removes of other keys reach one shard meanwhile. It returns intact, and all 20 objects of which it had the
only copy are freed. With 1,000 Removes, none is.

**Found by** a reviewer who read the documents against the list of promises (P2, D71). It had been written down as a cost of [the fix for removed objects that returned](removed-returns-for-good.md).

**Cause.** A shard remembers at most 16,384 Removes. Of an object that is older than one that it has forgotten, on a node that missed that one, it cannot tell whether it was removed.

**What was tried.** With bounded memory, and a node that may stay away for any time, one of three things must give.

| What gives | Where it was so | What it cost |
|---|---|---|
| Removed objects return | Release 0.2.0 | A wrong answer |
| Removes are refused until the node is back | [The second fix](removes-destroy-returning.md) | One dead node stopped every tenant's Removes for an hour (`dead_node_blocks_removes.py`) |
| The node's older objects are freed | Now, and only once it has been given up | Misses, where no repair was possible |

A drive notes how far the shard has forgotten, and not how far it has obeyed itself. So the 16,384 include up to 4,352 from before it went away, and one that fails while the shard already
remembers them all has only 256 to spare. [A failed drive](few-removes-cost-a-drive.md) used to have no more than that at any time.

**Test.** `tests/bugs/given_up_node_loses.py`, which is expected to fail.
