# Bringing back etcd when no disk can be trusted

**The problem.** `kvtarn up` must bring back a pool that was stopped or killed, and cannot know what happened to the disks
meanwhile. An etcd member with an old or empty disk votes as if it remembered. `tests/cluster/test_etcd.py` reproduces the
result: a and b acknowledge a write while c is down; b's disk is rolled back or emptied; b elects c; the write is gone, with no
error anywhere. For kvtarn, the lost write could be an epoch (two leaders) or a `clear` (another model's chunks come back).

With a quorum the cure is known: remove, wipe, add as a learner, promote. The question was what to do without one.

| Option | Why not |
|---|---|
| Start all three as they are, then raise the epochs | Epochs are safe, but the election may still go to the wrong disk and undo a `clear`. |
| `--force-new-cluster` on the disk with the highest revision | It discards the log beyond the commit index that reached the disk, and etcd does not flush for a new commit index alone. So after `kill -9`, the last acknowledged write may be just what it drops. |
| Keep our own note of each member's progress, to detect a rollback | The note can be rolled back with the disks. |
| Parse etcd's write-ahead log ourselves | A private format, and it would not tell us whether etcd can load the disk. |
| **Rank the disks, and start only the newest with one partner** | Chosen. |

Of two members, the one with the older log cannot win, so Raft itself commits the whole of the newest log. The third then
rejoins as a learner. To rank the disks, each member is started alone with a 50 s election timeout, until it logs its last
term and index.

**A wrong guess.** When only one disk is usable, the first version forced that member to serve alone and added the other two
to it, expecting at worst to lose the last write. The test for it passed once and then failed; repeated 30 times on a busy
machine, it failed 16. The forced member's database was ahead of its cut-back log. The new members replayed the log, so the
swap that raises the epochs, which compares with the value read from the forced member, failed on them alone. etcd reported
nothing. The pool reused epochs, and clients kept the dead leaders that they knew for those epochs. Now the forced member is
only read: its keys go into a file, and from there into a new cluster. The same 30 runs pass.

The price is a dependence on one log line of etcd's Raft library. If that line changes, `up` times out and says so; it wipes
nothing. Recovering etcd takes about a second. The rest of the 14-17 s that a used folder takes is the grace period, which
applies even after a clean `down`: a client may still hold a lease from before.

`restart` without a quorum refuses, and names `up`. Recovery restarts every metadata server, which nobody who asked for one
etcd member would expect.

## Ports

Asking the kernel for port 0 gives an ephemeral port, which any outgoing connection may take while its server is down. Random
ports below that range leave a race between checking and binding, and let a new pool take a stopped one's ports. So ports are
handed out in rotation, from a counter under a file lock: none repeats until some twenty thousand others have been used.

## A new metadata server led before it could see

The rolling-restart test failed on its first run. A restarted metadata server was in sync after 70 ms and was handed shards
at once, but nodes report every 250 ms. Until then it called their replicas unavailable. Two changes: servers tell each other
how many nodes they hear, and leadership is not offered to one that hears fewer; and a server that must lead anyway in its first
1.5 s has clients ask again.
