# A writer that avoided the empty nodes evicted from the full ones

The fault suite had once lost 202 keys so, and the manual was changed to allow it. A tester of the clients then showed it at will: after 0.1 s of reset connections to five empty nodes,
one writer evicted 22 to 40 of about 94 objects from a pool that was half empty.

**Cause.** A writer avoids a node that has failed it for 1.5 s. The leader refused such a Put only if other nodes each had room for *all* of the full one, which nodes of one size never have.

**Fix.** It is refused whenever it may evict, and would have been sent to nodes with room had it avoided none. The writer then tries those again, as it already did. The same run evicts nothing, and stores every Put.

That first fix also refused a writer that stayed cut off, for as long as the cut lasted. `tests/faults/test_partitions.py` caught it: 9 Puts failed behind a lost rack.
So nodes that have failed the writer's probes too, and which it has therefore reported, no longer count as room for it.

**Cost.** A writer that is cut off from all the nodes with room tries them again until a probe has failed, which takes up to 2 s more. From then on it evicts, as it used to. A node that merely counts as full still takes its Put, unless others have room for all of it: without that, one seed in 10,000 evicted.

**Tests.** The two scenarios of `TwoOfFiveFull`.
