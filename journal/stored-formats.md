# A node erases only what it understands

## The problem

One flipped bit in a drive's label made its node delete an intact catalogue: 46 of 46 objects. That was by design, on the view that a cache may
start afresh whenever it is in doubt. But the causes of doubt come to a whole fleet at once: a later format, a restored backup, a wrong setting.
So we read every path on which a node deletes, truncates or overwrites.

| Path | Before | Now |
|---|---|---|
| A damaged or missing label | The catalogue was deleted. | The drive fails. The log gives the line to put back. |
| A later format | Only the label had a version, so the same. | A file of its own has the number, and the drive fails. |
| A missing, empty or unreadable catalogue | A new one was made, and the segments were overwritten. | The drive fails. |
| A catalogue with a bad page | It was deleted, and then written again. A kill or a full disk between the two lost every row. | The new one is finished first, and renamed. |
| A damaged catalogue whose log cannot be merged | The rows behind the damage were dropped. | The drive fails. |
| A smaller `--ssd`, or one more `--dir` with the same | The files were cut, with their replicas. | Only the empty end is given back. |
| Another pool's drive | The node exited. | The drive fails like any other, which deleted a callback through three classes. |
| Kept memory of a later format | It was misread or deleted. | The node does not start. |

## What is still dropped

- The rows of a segment that is gone or short, and replicas that fail their checksums. Those bytes are lost already.
- The part of SQLite's log that follows damage. SQLite cannot tell that from a write that a crash cut short.
- The rows beyond what a smaller `--memory` can list.
- A memory image that is damaged, forged, another node's or another pool's. It occupies the memory that the node needs, so the only other choice is not to start.

## Options that lost

- **Relabel a drive whose label is damaged.** The id is stored twice, so one flipped bit could be mended. But a label of a later format looks
  damaged too, and another pool's objects under this pool's keys would escape its Clears.
- **Put the format in the label.** The programs that are already out erase a drive whose label they do not know.
- **A new format for this release.** Nothing needs it, and a full drive could not write the number.

## File systems

`tests/cluster/test_file_systems.py` overwrites a drive twice, and restarts it four times, twice with another program's file filling the rest.

- XFS wants free space for the whole range given to `fallocate`, even if it is allocated. So a node that used over half of its drive lost it at the first restart.
- We thought that this was all. The test then showed that a full XFS cannot create even an empty file, and SQLite deletes its log at a clean
  close and cannot read without one. The log now stays.
- btrfs puts each overwrite in new space, so a node that had taken all of its drive got "No space left on device" from its own segments. New segments get the flag that turns this off. It cannot be set on a file that has bytes.

## Kept memory

Two minutes cannot cover stopping and starting a fleet, so the default is an hour. The same setting says how long repair waits, up to ten
minutes. Raising both would leave objects without redundancy five times as long after a node stops for good, so by default repair still waits two.

A node whose `/dev/shm` was too small only logged that at its start, and the gate said yes. The gate now says no. It goes by the bytes in use,
and not by `--memory`, so that a drain is a way out when the folder cannot grow.

Unsigned memory of an earlier release was accepted if a running metadata server had heard the old process. None runs through a stop of the whole pool.
Asking the servers before loading would block a node that starts first, and loading 96 GB could outlast the rebuild. So the node loads the image,
serves none of it, and drops each shard's part unless that shard first asks for it during its first rebuild.

## Fixtures

Building three old releases for each test run takes minutes and needs git's history. Nine stored pools take 550 KB, since their payloads are mostly
zeros. A memory image is tied to its boot and inodes, so the test replaces those bytes and signs it again. It splices them by hand: passing the
table through today's definitions would hide a change to them. As a control, 7bf192d itself passes the four tests of its own whole pools.
