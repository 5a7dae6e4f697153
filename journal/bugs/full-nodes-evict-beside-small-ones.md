# Full nodes evicted beside new ones that were over half of the pool

A tester of the core filled two nodes of 512 MiB, and added twenty of 64 MiB. Puts went on evicting, though the new nodes were 30% used. With six of 256 MiB and fourteen of 128 MiB, 50 objects
were evicted by the time that those were 69% used. Adding fewer nodes evicted nothing.

**Cause.** A Put left a full node only for nodes that had a margin of room, which was an eighth of the *full* node. A much smaller node never has that. The room within the margin was used only if most
of the pool was full, and only if it took as many pieces.

**Fix.** The margin is an eighth of the smaller of the two. One condition, `EnoughHaveRoom`, now opens every step. The room within the margin is used if that costs no piece, or if the usual nodes are about to evict.
A writer that avoids the nodes with room is refused by the same measure.

**Cost.** The last eighth of the new nodes' room may be filled with objects in fewer pieces, which take up to 2 bytes a byte. That is the order which the manual gives.

**Tests.** `RoomTest.SmallNodesTakeEveryPutFromLargeOnesThatAreFull`, `RoomTest.NodesThatAreNotFullTakeEveryPutThoughInFewerPieces` and `RoomTest.AWriterThatAvoidsTheSmallNodesWithRoomIsRefused`.
`RoomTest.NodesThatFillTogetherCostNoPieces` holds what the margin is for.
