# Quotas that summed to 90% cost a tenant a tenth of its objects

**How it showed.** One tenant lost 92 to 132 of 1,056 objects to the ordinary prompts of another.

**Found by** a tester of tenants.

**Cause.** A node counts as full at seven eighths, which is under 90%. From there a Put was held only to twice its tenant's share of a node.

**Fix.** A Put under a quota goes to nodes that can take its pieces without evicting, if there are enough, whether or not they count as full. That alone still lost 64, since a fast writer seems to use up all room between two heartbeats. So it first keeps a thirty-second of each node free, and waits for a heartbeat if that may show such room.

**Test.** `tests/bugs/nine_tenths_still_evicts.py`.

**Cost.** One more search for a Put under a quota in a nearly full pool, where a prompt may leave its group.
