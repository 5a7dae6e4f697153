# A node that was given up loses its objects to Removes of other keys

**How it shows.** A node is away until it is given up, and 20,000 Removes of other keys reach one shard meanwhile. It returns intact, and all 20 objects of which it had the
only copy are freed. With 1,000 Removes, none is.

**Found by** a reviewer who read the documents against the list of promises (P2, D71). It had been written down as a cost of [the fix for removed objects that returned](removed-returns-for-good.md).

**Cause.** A shard remembers at most 16,384 Removes. Of an object that is older than one that it has forgotten, on a node that missed that one, it cannot tell whether it was removed.

**What was tried.** With bounded memory, and a node that may stay away for any time, one of three things must give.

| What gives | Where it was so | What it cost |
|---|---|---|
| Removed objects return | Release 0.2.0 | A wrong answer |
| Removes are refused until the node is back | [The second fix](removes-destroy-returning.md) | One dead node stopped every tenant's Removes for an hour (`dead_node_blocks_removes.py`) |
| The node's older objects are freed | 7bf192d, and only once it has been given up | Misses, where no repair was possible |

**Fix.** [Every bar is kept](../keeping-every-bar.md). What gives is again that Removes are refused, but only at 8 million keys, whichever nodes are away.

**Test.** `tests/bugs/given_up_node_loses.py`. It now also removes some of the node's keys, and rebuilds the shard.
