# A starting node joined no pool

**Fixed in 0.6.0.** An outside check found it on real processes, and 0.5.0 has it too. No byte was wrong, but the node's objects could not be read, and neither pool became ready.

1. A node with kept memory starts. One of its addresses leads to another pool, and its own servers are silent for half a second.
2. It chooses the other pool, and begins to put its memory back into an image.
3. Its own pool answers and wins the choice.
4. The node had prepared its memory once, and would join only the pool that it had prepared for. It went on sending heartbeats, so it was never given up.

It now prepares again for whichever pool has won, and first looks for images anew, since it may just have written the one that it needs.
`tests/bugs/starting_node_joins_nothing.py` forces the order, and finds all ten objects.

If the silence outlasted the preparation, the node joined the other pool until it was restarted. [One rule for all callers](../one-rule-for-the-pool.md) ended that in 0.7.0, and the script's case `long` shows it.
One address of three no longer makes a node prepare for another pool. So the first case now changes the pool at the node's only address.
