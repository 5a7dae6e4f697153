# Five possible losses on slow links

These had been [left open](recovery-on-slow-links.md#what-is-left), or [listed as untried](bugs/open-after-0-4.md). Three were real, and are fixed. Each fix has a deliberate bug that puts the old behaviour back, and a test that catches it.

**A rebuild ended early below 2 Mbit/s.** Shards take turns on a node's link, so one could wait 13.5 s for its page while the node was listing for the others. Its saved keys then missed. A new page for any
of the server's rebuilds now counts as progress for all that the node owes. A page still counts once, so no node can keep a rebuild open. The scenario gives one shard's page every 10 s.

**Some 200 nodes that listed into 100 Mbit/s were called absent.** Each may have one page of 70 KB on its way, and its heartbeats wait behind that. A page now has as many replicas as were last acknowledged within 500 ms, from 16 to 256.
In a unit test's model of that link, 1,800 nodes join in turn and no page waits 1.25 s. This was not run on real processes.

- The cost is that an inventory over round trips of more than 500 ms takes up to 16 times as many of them.
- Shrinking pages with the window would have slowed every fast link's first pages, since an idle window is forgotten.
- A limit on the late nodes that a leader waits for would let nodes that are opening their drives block the rest.

**A server's restart cut SIGTERM's wait short.** A node that has started again has the rest of its wait in which to attach. A server that started meanwhile gave it 13.5 s, and if the node died in a start, evicted for its repair.
The servers now pass that time on. Each takes it once, so they cannot renew each other's. If all servers restart at once, the wait is still forgotten. For ten minutes their repairs then evict only where Puts do, and the node's replicas are adopted when it returns.

**Shedding can drop Publishes and Removes, and that loses nothing.** A server sheds a frame by its first item, so these can go with the lookups or claims before them. But a shed request has no answer, so nothing has been confirmed, and the client repeats it.
A scenario drops every one for 3 s. Neither call ends meanwhile, and both then succeed. Nothing was changed.

**A running node that is given up can have its objects replaced.** That is outside the promises, and now rarer, since [a node that any server hears](bugs/detours-swamp-a-large-pool.md) is not given up. One that none hears cannot be told from a dead one.
A Put may replace an object that cannot be read, and the old one then counts as evicted.
