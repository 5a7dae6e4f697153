# A warm restart lost replicas to the table's loan

**How it showed.** Two nodes held 9,942 replicas each, most of them runs. Both restarted, and logged that all were back. Many keys then missed.
One node with about 12,000 runs of 16 keys shows it too: lookups reached 143,360 of 192,000 keys.

**The cause.** A node takes up its kept replicas 4,096 at a time, and until a replica's turn, the allocator counts its memory as free. Between two steps,
`SettleLoan` borrowed 2 MiB for the lists of the runs so far. It took the memory of replicas that still waited, and `Restore` then refused those without a word.
That needs over 8,192 replicas, which no test of runs had.

**The cure.** The loan is not settled until every kept replica has been taken up. The test is the last of `tests/cluster/test_run_members.py`.

**A wrong guess.** All those runs were of one group, and so had one hash, which made the inventory's pages the first suspect. A rebuild alone lost nothing.
