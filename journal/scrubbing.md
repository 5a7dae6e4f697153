# Finding damage that nobody reads

**The problem.** A reader verifies every byte, so a bad disk could never cause a wrong answer, and we took that to be the whole
job. It is not. The promise is that an object with two replicas outlives one node, and that needs both replicas to be good. A node
that restarted on a torn copy of its disk offered everything in its catalogue. The pool reported `under_replicated: 0`, an operator
who believed it took a second node away, and saved objects were lost. Most of what is on an SSD is cold, so the damage could have
lain there for days.

## When to read the disk back

| Option | Why not, or why |
|---|---|
| Verify everything before offering it | Right, but a 2 TB drive takes 11 minutes at 3 GB/s. The leaders give a node up after 12 s and copy all that it held, so every crash would cost the whole disk. |
| Offer everything, and have the leaders count unchecked replicas as missing | They would repair what is almost always sound: 2 TB over the links for each crash. |
| Offer everything, check it in the background after **every** start | Simple, and the first choice. But a rolling upgrade would leave the pool "not healthy" for hours, and a warning that is always on is not read. |
| **The same, but not after a clean stop** | Chosen. |

These were weighed by arithmetic; only the last was built.

**What makes a stop clean.** A flag in the catalogue is the usual way, and would not have caught the fault: the flag is copied
with the catalogue, while the payload beside it may be from another hour. So the mark lists each file's inode, size and change
time. The kernel sets the change time at every write and no tool can set it back, so any copy or swap of a file voids the mark.
It errs on the safe side: a `chown` of the folder costs one needless check. The cluster test of the fault runs after SIGKILL and
after SIGTERM for this reason.

That leaves damage below the file system. For that there are two more triggers: a weekly round, as in Ceph's deep scrub, and
any trusted replica that proves bad, which puts the whole disk in doubt again. A replica that was already in doubt does not, or a
torn disk would be checked once for each of its bad replicas.

## How fast

A rate in bytes a second would be a setting that is wrong for most drives. The scrubber instead rests four times as long as each
check took. That is a fifth of any drive's time, and it is fewer bytes when restores keep the drive busy, because each check then
takes longer.

The first version checked one replica at a time. A test with 124,000 tiny objects then waited 90 s in vain for a healthy pool: each
check cost two hand-overs between threads, and the rest multiplied them by five. Small replicas now go in batches of 256 or 4 MiB.

## When the pool may be called healthy

Two gaps had to be closed, in each of which nobody would have reported anything wrong.

1. A node finds its last bad replica, and has not yet told the leader. So a bad replica counts as unchecked until the leader has
   said FREE, by when the object counts as short of a replica.
2. `status` asks the metadata servers first and the nodes afterwards. The loss may be counted just after the first answer, and
   the node be done just before the second. So `status` takes the greatest of the node's own count and those in the heartbeats that
   each server had seen.

**What remains.** Between a crash and the end of the check, a second failure can still lose objects. `status` now says so.
