# A Put whose buffer was changing could be stored with a parity of other bytes

**How it showed.** Another process flipped one byte of a 2 MiB buffer during 300 Puts. 292 were stored. With one node paused, some of those could not be read: the search stopped at five, each a failed checksum.
No wrong byte was returned. Callers are told not to change a buffer during a call, but "stored" must outlive a node.

**Found by** reading `XorFilter::Apply`, and then on real processes.

**Cause.** The filter read each piece twice: for the XOR, and then for its sum. If a byte changed in between, the data piece and its sum agreed on the new byte, and the parity and its own sum on the old. So every node sealed.
Earlier releases read all pieces but the first twice in the same way.

**Fix.** The loop keeps what it reads, in tiles of 4 KiB, and the sums are made of those. A data piece that differs from what is in the parity is then not sealed.
The same run then stored 281, and all were read with each node paused in turn.

**Cost.** None that shows on a busy machine. These are CPU seconds for each GB, in four alternate runs; a quiet machine takes a third as long.

| | s/GB |
|---|---|
| Read twice, tiles of 64 KiB | 0.197, 0.198, 0.198, 0.202 |
| Read once, 1 KiB | 0.226, 0.176, 0.222, 0.221 |
| **Read once, 4 KiB** | 0.182, 0.208, 0.195, 0.164 |
| Read once, 16 KiB | 0.203, 0.190, 0.189, 0.163 |

**Test.** `Parity.TheSumsAreOfTheBytesInTheParityThoughAPieceIsBeingChanged`.
