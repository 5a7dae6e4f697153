# A rebuild, and so a lease, has no fixed bound (open)

**How it showed.** The only metadata server restarted, and one node listed 300,000 replicas over a slow link. After 20 s Puts were still refused. Nothing is freed in that time either.

**Found by** the outside review of 3cd7f4d (X17 and X18).

**Cause.** A rebuild lasts for as long as new pages of inventories come. A lease also grows by the time for which a snapshot that carries it is in transit, which its receiver cannot know; no test shows that part.

**Why it is open.** It used to end by the clock, and [saved keys then missed, and had second Puts stored](rebuild-cut-short.md). A wait is the lesser harm. What could be bounded has been: [no node can keep it open](rebuild-endless.md) without making progress.

**What is fixed.** After 12 s the old leases end, and a key may be claimed once the nodes that are still listing, at most eight, have said that they lack it. A listing node still takes no write,
since its table is the list that it pages through. So with too few other nodes, as in the script, Puts stay refused.

**Test.** `tests/bugs/rebuild_has_no_bound.py`, which is expected to fail. With `beside`, a second node takes the Put, and it passes.
