# Keeping a node's memory across a restart

**The problem.** A node's restart emptied its memory. With one replica, restarting every node in turn kept 0 of 80 objects. With
two it kept them only by copying each node's 96 GB over the links again, so the Kubernetes manifests waited five minutes for each
node: 150 hours for 1,800.

## Where the memory lives

memcached and CacheLib keep their cache in a shared mapping all the time, and a new process simply maps it again. That was the plan.
It fails on something that they do not do: a node *lends* its pages to sockets ([moving-bytes.md](moving-bytes.md)). If a reader hangs
up without a receipt, the kernel may still send those pages, so the node must replace them before it stores anything else there.

A 20-line program showed what replacing does to each kind of memory, on Linux 7.3. It fills 256 MiB with `A`, lends the first MiB
to a pipe, discards that MiB (`MADV_DONTNEED`, or `MADV_REMOVE` for a file), fills it with `B`, and reads the pipe. It also times
the lending itself. Two runs:

| Memory | The pipe's reader sees | Lending, ms a GB |
|---|---|--:|
| Anonymous, huge pages (as before) | `A` | 16.6, 16.3 |
| tmpfs, 4 KiB pages | `A` | 39.8, 31.5 |
| tmpfs, huge pages | **`B`, another object's bytes** | 15.0, 15.8 |

To punch part of a huge page out of a file, the kernel must split the page, and it cannot while a socket holds a reference. It then
zeroes the range in place and leaves the page in the file.

| Option | Why not, or why |
|---|---|
| A mapped file with huge pages | Wrong bytes on the wire, as above. Readers' checksums would catch them, but the node's own guard would be gone. Replacing whole huge pages means moving the neighbours that share them, while those are being read and written. |
| A mapped file with small pages | Safe, but lending costs twice as much, on every restore, to save seconds once a month. A full `/dev/shm` turns a replaced page into SIGBUS. A crash leaves 96 GB behind. |
| A mapped file, and no lending | Gives up the largest gain that the data path has. |
| A second process that holds the memory | It dies with the container or the service, and has to be upgraded too. |
| **Anonymous memory, moved into files at a stop and back at the start** | Chosen. Facebook's Scuba restarts this way. |

Only the last was built. Its price is the time to copy, and that a crash keeps nothing. In return:

- A running node is exactly what it was, so the main number cannot change. Nothing is written to a table when a replica comes or goes.
- A new process has new pages, so nothing that the old one lent can be reused.
- Loading packs the replicas afresh, so a changed `--memory` keeps what fits, and a small `/dev/shm` keeps the hottest.
- Each replica is verified while it is in the processor's cache, so none is left unchecked.

## Remove

A confirmed Remove must survive any crash, which on the SSD takes a durable catalogue. Memory needs none. The list is made after the
logic has stopped, so it leaves out every replica that was withdrawn, and it is used once. What remains is to keep an *old* image from
being loaded by a later process; `memory_image.h` lists the four guards. The first was found by reasoning and not by a test: if the node
closed its port before it took the image's lock, a successor could start without the image, confirm Removes, crash, and leave the
image to the process after it.

One case is bounded and not closed. A node is stopped, run with another `--memory-dir`, and then run with the first again, all within
`--keep-memory`. That is a disk that was rolled back, in effect, and [the promise](../docs/promises.md) treats it as one.

## Who wrote the image

The first design trusted the files' owner and mode. A container's root, with the machine's `/dev/shm` and no token, added an object to an image and had it
served. `tests/cluster/test_memory_images.py` does the same.

**What is signed.** Signing the table would not be enough. It holds XXH3 sums, for which other bytes can be found, and each part's change time, which a
write through a mapping leaves alone on a tmpfs. So each replica also has a GMAC tag, under a random key for the image. The tag is checked after the
bytes have been copied out of the forger's reach. The key travels inside each signature, so a second token costs no second pass over the bytes.
`openssl speed ghash` gives 5.3 GB/s on one core of an AMD EPYC, which is 18 core-seconds for 96 GB at the stop and again at the start, spread over
the threads that copy. On a busy machine that was lost in the noise of a 1.9 GB restart; a full-sized one has not been timed again.
Encrypting would cost little more and would stop reading too, but 0.2.0 could then not load the image after a rollback. It can follow a release later.

**The hard part is the upgrade.** 0.2.0's image is unsigned and must be loaded, and a forger can make any image look like that.

| Option | Why not, or why |
|---|---|
| Load unsigned images until the next release | The forger strips the signatures, and nothing has been gained. |
| A flag for the upgrade | Forgotten one way it loses the pool's memory, and the other way it stays open for good. |
| A mark on the machine that says "this node signs" | In `/dev/shm` the forger deletes it, and a node need have no other folder. 0.2.0 would not remove it, so the upgrade after a rollback would lose its memory. |
| From an unsigned image, keep only the replicas that the index lists | No new keys, but a listed replica's bytes can still be swapped for others with the same sum. |
| **Ask the metadata servers what the last process was** | Chosen. The answer comes over a connection that the token protects, and follows a rollback by itself. |

The mark is a field of `NodeStats`, because 0.2.0's servers copy that message whole into their status, with the fields that they do not know. So it
works when the nodes are upgraded first; `tests/upgrade/test_kept_memory.py` shows that with the real release. When no server has heard the node, the
image is refused. One gap remains: if the only servers that answer have not heard the node since it ran 0.2.0, within the last hour, they vouch wrongly.

The same question could name the last process exactly, and so refuse an image that was rolled back (above). It was not added, because that matters
only when the index has been lost too, and then no server has the answer.

## Giving the memory back

SIGTERM does not say whether another process will follow. On a GPU host, 96 GB that nobody can account for is a fault in itself. So
the image expires, and the stopping node leaves a small process behind to delete it. Ctrl-C keeps nothing, since that is a person
who wants the node gone.

## How it is attacked

The simulator stops nodes gracefully at any moment, and holds them to a stricter rule than after a crash: a published replica in memory
may not be lost. The fault suite does the same to real nodes, and also kills them in mid-save and damages their images. The deliberate bugs
`withdrawn_memory_kept` and `memory_not_taken_up` are caught within the first 200 seeds.
