# Nodes with several drives were starved, so the fault suite's pools barely filled

**How it showed.** The fault suite fails a run whose pool is never 95% full, and [two runs failed so](../eviction-policy.md#why-a-tiny-pool-with-ssds-does-not-fill). After those fixes
the margin was still thin. One run of `rolled` took 35 s, of the 90 that it has, to get from 86% to 95%. The nodes that stayed near 80% were mostly those with two drives.

**The cause.** A node reports the age of what it evicts, or zero while it has room. With several drives it reported the mean of their reports. So with one drive full and one not, it
reported half the age. Placement takes a low age for a crowded node, and passes it over. The node that had room thus got the least, until its full drive had drained too.

**The fix.** The node reports zero unless its drives are full on the whole, and otherwise the mean age of those that are full.

These are the `rolled` pool's nodes under the suite's load, while the operator fills it. Each is one run on four busy cores, with a reading after every eight Puts.

| | Readings | Median fill | Readings that count as full | Most readings between two of those |
|---|--:|--:|--:|--:|
| Before | 452, 517 | 92.9%, 91.7% | 38, 20 | 81, 150 |
| After | 353 | 95.9% | 121 | 33 |

The operator's own readings of the fill now count as evidence too. Before, a Clear could empty a full pool between two of the auditor's.

**What is left.** The fault suite's load was run twice on 100 nodes of 48 MiB, on one machine. One run peaked at 96.9%, and was cut short by a limit of the harness. The
other broke no promise, but peaked at 93.9%, with a median of 90.4%. It had 24 Clears in two minutes, which may be why. A third, of four minutes, broke no promise either, and peaked at 94.1%.
So the 95% is not shown at that size. `./dev test faults --pool hundred --seconds 240` repeats it, and is expected to fail for that reason alone.

**The test.** `test_a_node_with_an_empty_drive_among_full_ones_says_that_it_has_room`.

**The cost.** None is known.
