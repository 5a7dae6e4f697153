# Lookups named a stuck node's piece, and hid its repaired copy

**Found by** a tester of the core.

**How it showed.** One of six nodes lost large packets, and was repaired. After another's death, 21 of 32 objects stayed unreadable.

**Cause.** A lookup names one replica of each piece, and its ranking did not know of stuck nodes.

**Fix.** Lookups go by [one standing](../standing.md), in which a node whose trials fail is read last.

**Cost.** None known.

**Test.** `Standing.APieceThatWasMadeAgainIsReadInPlaceOfTheStuckOne`, and the mutant `stuck_node_read_first`.
