# A crowd's relays evicted saved objects

The last checks of 0.6.0 measured it: after eight crowds on a full pool, 389 and 429 of about 730 objects were left. The manual then listed it as an allowed cause.

**Cause.** A relay's copy queued for memory as a Put does, ahead of the Puts, and could take half of a node.

**Fix.** A copy gets only [memory that costs no object](../reading-evicts-nothing.md), and idle ones give way to Puts.

**Cost.** A full node relays through its headroom alone. Without SSDs that is 375 MB of 96 GB, but only 4 MiB of a node of 1 GiB, which then relays no larger piece: its readers go to the holders.
A steadily popular prompt that is larger than the headroom crosses its tree again for later readers.

**Tests.** `Causes.ACrowdIsRelayedThroughFullNodesAndEvictsNothing`, `Causes.ACrowdEvictsNothingFromFullDrives` and `Causes.IdleCopiesGiveWayToPuts`.
