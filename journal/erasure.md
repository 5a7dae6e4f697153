# Erasing what was removed

The wiping of drives and kept memory shipped in 0.6.0. Erasing one member of a run has not.

A minute and two restarts after a Clear, 197 of 198 MiB were still on SSD. The design is that of b32ecbc, which was never released.

## Which space to wipe

The first idea was to mark the FREEs of a Remove or a Clear, and wipe only those. It is unsound: an object that was evicted or promoted leaves bytes that no later Remove knows of, and a kill loses the marks.
So a node wipes whatever is still free 10 s after it was freed, and all its free space after a start. That needs no message and no stored state.

| How | For | Against |
|---|---|---|
| Write zeros | Works everywhere | Up to twice the wear on a drive that evicts slowly |
| Punch holes | No wear | Gives the preallocated space away |
| **Mark the range unwritten, and write zeros only where that is not to be had** | No wear on ext4 and XFS, and the space stays | The device keeps the bytes, as flash may in any case |
| A key for each object | Reaches the device | Ends the lending of pages to sockets |

Only the third was built. Kept memory had a leak of its own: it saved whole granules, with the tail of whatever had been there before.

## One member of a run

| Option | Against |
|---|---|
| Evict the whole run | It takes live keys. |
| Zero it in place | Readers, relays, demotions and the buffers' labels all rely on it that a replica never changes. Row and payload cannot change atomically. |
| Promote it, and zero the copy | Its neighbours would no longer outlive a power cut. |
| Replace each replica by a copy in its own tier | It needs room for one more replica, and a repair must check each live member in place of the run. |

b32ecbc has the last. It was not ported with the rest, since it changes how a repair verifies a piece, and so does a second parity. `tests/bugs/removed_member_not_erased.py` is expected to fail until then.
