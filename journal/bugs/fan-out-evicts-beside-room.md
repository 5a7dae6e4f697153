# Two readers evicted a quarter of another prompt

**How it showed.** Two readers on one server restored 40 MiB, with no Put under way. Up to 60 of 200 other chunks went, with the fullest SSD at 3%.

**Found by** a tester of the data path and the storage node.

**Cause.** What fan-out copies pushed out of memory was charged to the write budget, and whatever that refused was evicted.

**Fix.** It is written on a bounded loan, and the budget evicts only for Puts ([the options](../eviction-causes.md)).

**Tests.** `tests/bugs/fan_out_evicts_beside_room.py`; `BesideRoom.CrowdsReadUnderTheDefaultBudget`, with the mutant `copies_count_as_puts`;
`BesideRoom.PutsThatTakeTurnsWithCrowdsStillMeetTheBudget`.

**Cost.** A node may write its memory's worth ahead of the budget. While it owes that much, its copies have only the memory that is free.
