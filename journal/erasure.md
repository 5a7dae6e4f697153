# Erasing what was removed

This was built for b32ecbc, which was never released, and the figures are of that. The wiping of drives and kept memory shipped in 0.6.0.
[Near copies, free memory and a full btrfs](erasing-copies.md) came later. One member of a run is erased [in its place](#in-its-place), and not as that commit did it.

A minute and a restart after a Clear, the SSDs still had the bytes of 173 of 173 objects. A removed member of a run stayed until the whole run went.

## Which space to wipe

The first idea was to mark the FREEs of a Remove or a Clear, and wipe only those. It is unsound: an object that was evicted or promoted leaves bytes that no later Remove knows of, and a kill loses the marks.
So a node wipes whatever is still free 10 s after it was freed, and all its free space after a start. That needs no message and no stored state.

| How | For | Against |
|---|---|---|
| Write zeros | Works everywhere | Up to twice the wear on a drive that evicts slowly |
| Punch holes | No wear | Gives the preallocated space away |
| **Mark the range unwritten, and write zeros only where that is not to be had** | No wear on ext4 and XFS, and the space stays | The device keeps the bytes, as flash may in any case |
| A key for each object | Reaches the device | Ends the lending of pages to sockets |

Only the third was built. Kept memory turned out to have a leak of its own: it saved whole granules, with the tail of whatever had been there before.

## One member of a run

| Option | Against |
|---|---|
| Evict the whole run | It takes live keys. |
| Zero it in place | Readers, relays, demotions and the buffers' labels all rely on it that a replica never changes. Row and payload cannot change atomically. |
| Promote it, and zero the copy | Its neighbours would no longer outlive a power cut. |
| **Replace each replica by a copy in its own tier** | It needs room for one more replica. |

The run's checksum then no longer adds up, so a repair checks each live member's instead. A replica states which members it lacks, because a rebuild forgets a Remove whose bar never reached etcd.

It was left out twice, since it cannot be brought over in parts. In b32ecbc it consists of these:

- The leader keeps a list of runs with dropped members, and orders a copy of each replica within its own tier (`CopyOrder.erases`). The copy is published before its source is freed, so no kill costs redundancy.
- The catalogue's rows, kept memory and inventories say which members a replica lacks. That is a new stored format, since an older release would adopt the zeros as a live key.
- Repairs and readers' complaints check the live members' sums, and not the run's. A run's pieces are not erased at one moment, so a rebuilt piece has rubbish in a dropped member's place until that is zeroed.
- Runs that are held twice get half of the free space. Without that limit, erasing evicted from a pool with room.

The second and third rewrite the very lines that a second parity was changing at the same time, and a mistake there loses live keys. Both parities work byte by byte within a stride, so the design should carry over. That has not been tried.

### In its place

That is what shipped. A copy needs room and a ticket for each replica, and the objections to zeroing in place all had small answers:

| Objection | Answer |
|---|---|
| Readers rely on it that a replica never changes | Its sum changes only while it has no pin, and after the run's leases. A copy that spans the change fails its check, and is made again. |
| Row and payload cannot change atomically | The row comes first. It names the erased members, which count as zeros whatever their sectors hold. |
| Buffers' labels | Reads from a drive get zeros for those members, whatever the buffer has. |
| Pieces are not erased at one moment | A rebuilt piece is checked against each live member, and its node erases the rest again. A leader ignores a complaint about a member that it has dropped since. |

It needs no room, so it works in a full pool. The leader only repeats which members are dropped, until each node has confirmed that.
The row has a new field and no new format: an older release would miss the zeroed key, and could not repair its run.

## What it costs

`kvtarn bench replay --scale 0.05 --real-disk --seconds 25`, on five cores of a busy machine and ext4, in turns. Only the servers differed.

| Seeds 2, 3, 4 | Mean wait over a perfect link's | p99 over the link's limit | CPU s/GB |
|---|---|---|---|
| 7310f90 | 1.34, 1.31, 1.15 | 1.18, 1.20, 1.21 | 12.9, 12.5, 10.7 |
| With erasure | 1.35, 1.24, 1.13 | 1.34, 1.22, 1.20 | 13.2, 12.0, 11.4 |

The same build had given means of 1.07, 1.11 and 1.18 minutes earlier, so this shows only that there is no large cost. No large drive was tried.

## At full size

Measured on four cores of a busy machine, and scaled to a node of 96 GB and 2 TB. Of the 30 s, up to 11 s pass before a drive is wiped at full speed. No such node was tried.

| | Measured | At full size |
|---|---|---|
| Memory | 5 GiB were zero 12 s after a Clear, at 1.1 s a GiB | 105 s, where the manual allows 209 s |
| The walk after a start | 15 TB of empty XFS, in under 12 s | 2 s |
| All of a drive, ext4 in memory | 0.12 ms a GiB | 0.2 s |
| The same, XFS in memory | 6.2 ms a GiB | 12 s |
| The same, ext4 on a virtual disk, mounted with `discard` | 121 ms a GiB, since the kernel waits for the device to discard each range | **225 s** |
| Ranges that have live neighbours, on those three | 11, 200 and 400 µs each | 19 s are enough for 1,700,000, 95,000 and 47,000 of them |

The drives' rows are of `fallocate` alone. So the bound is missed on a device that discards slowly, and by a Clear that leaves more ranges than that. Every other chunk of 40 MB makes 25,000.
Wiping several files at once might gain a few times. It was not tried.
