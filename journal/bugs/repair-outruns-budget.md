# A repair or a drain evicted a fifth of an idle pool

At the default write budget, one node's death cost 184 of 1,020 objects, with the fullest SSD at 76%. A drain did the same. The
outside review of 3cd7f4d found it.

**Cause.** A repaired piece lands in memory, at the speed of a link. What it pushed out needed the write budget to reach the SSD.
Once the bucket was spent, each piece that arrived had a whole object evicted.

**Fix.** A node counts the bytes that repairs bring, and demotes that much on loan, whatever the bucket holds. Half of the
allowance then pays the loan back. `kvtarn status` says which nodes owe.

Waiting from the start would have kept the budget exactly. But at three writes a day, a fifth of a drive takes over an hour and a
half, in which a second death loses data.

At first a drive lent only its own size, and repairs then waited. The simulator's seed 92194248097712 showed the harm: the only node of
a rack owed several drives, and objects stayed in too few racks meanwhile. The limit is gone.

**Test.** `tests/bugs/repair_outruns_budget.py`, also with `drain`, now loses 0 of 1,020.
`WriteBudget.ALoanLeavesTheBucketAloneAndIsPaidBack`
checks the repayment, and `SpentBudgetTest` who may borrow.

**Cost.** A drive is written ahead of its budget by as much as repairs push out of memory, and a restart forgets that loan. While a loan
lasts, other demotions have half of their allowance. Heartbeats have a new figure, which 0.2.0 ignores.
