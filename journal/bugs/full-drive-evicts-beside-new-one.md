# A node's old drive evicted beside its new ones

A tester of the core gave two more drives to each of six nodes, whose one drive was 85% full. A single caller's prompts then evicted 30 to 63 of 2,300 objects, while the fullest node was 57% full.

**Cause.** While Puts wait for memory, a node may evict on its drives. Each drive then evicted to keep a 256th of itself free, whatever the others had, and demotions pass a drive over only when a 512th is left.
So the old drive never got that far: it took its share of the demotions, and evicted for each.

**Fix.** A drive keeps no headroom while another that takes writes has more room than eviction would leave. It fills, and is passed over. It still evicts for a demotion that no drive has room for, and when the records that the drives share run short.

Asking this only of Puts that were meant to fit would not do. A node with eight drives counts as full with one of them empty, and would go on evicting from the seven.

**Cost.** The new drives take all the writes until they are full, at their own speed and from their own budgets.

**Test.** `Causes.AFullDriveEvictsNothingBesideOneThatWasSwapped`.
