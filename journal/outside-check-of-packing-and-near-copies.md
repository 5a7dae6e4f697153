# An outside check of the bytes that packing and near copies deliver

Somebody who had not written them held both to [the promises](../docs/promises.md), [packing.md](../docs/packing.md) and [near-copies.md](../docs/near-copies.md), on real processes.
No read gave a wrong byte. Four other faults were found, and their fixes shipped in 0.6.0.

## What was promised

- A read gives all of one completed Put, whatever its layout and whatever a slot holds. No copy outlives a Remove, a Clear, a replacement or a greatest age.
- A call ends by its deadline, and then leaves its buffers alone. Buffers have the raw size, and may be scattered.
- A damaged slot blames no replica. A paused keeper costs half a second, once.
- A group's bytes cross the link once, with or without a node.
- No token reads or writes another's region.

## Histories

Clients recorded every call. Three Puts in four had one of seven layouts, and some state overflowed. Every client had a thread that flipped bytes in its region, moved slots, and put back their earlier bytes.
Nodes, metadata servers, clients and ranks were killed, paused and restarted, drives were damaged, and clients forked and closed in mid-call.

| Pool | Calls | Chunks verified | Faults | Bad near copies | Violations |
|---|--:|--:|--:|--:|--:|
| Roomy | 101,971 | 118,792 | 34 | 3,347 | 0 |
| With TLS, narrow tokens, SSDs and a greatest age of 20 s | 148,135 | 107,779 | 28 | 1,071 | 0 |
| Full, with ranks that have no node | 127,803 | 68,971 | 30 | 705 | 0 |
| Roomy, after the fixes | 40,592 | 57,964 | 13 | 3,058 | 0 |
| The same, with no damage to slots | 15,545 | 24,938 | 12 | 0 | 0 |
| A control, with the mutant `delivery_trusts_its_source` | 6,328 | 8,810 | 0 | 151 | 881 |

etcd had no faults in these runs, and no sanitizer was on.

Separately, 430 prompts of random layouts went through buffers of up to 400 unaligned parts, with guard bytes between them. Of 1,000 keys whose writer changed the buffer
in mid-publish, 167 were refused, and the others read the same near and far. An object of 256 MiB came back whole. A paused node cost each client at most 0.47 s in all.

A client remembers the raw checksums that it has proved. That cannot deliver another Put: the entry is named by the checksum and the binding of this restore's own lookup, it is made only after
the private copy of the header was summed with the stored bytes, and the delivered bytes must still match it. A ticket's proof covers the raw size, and the checksum covers the rest of the header.

## What did not hold

| Fault | How it showed | Fix |
|---|---|---|
| One tenant could read another's bytes | A token file held another tenant's token while the node restarted. The client joined that tenant's region, and stayed after the file was mended. | It joins only with a token that covers its namespace, and leaves when its rights change. |
| In a full pool, the ranks' first restore after a quiet minute was not shared | Four ranks took 4.0 times the prefix over the link. With their own keeper, 1.0. | They have their room while they are connected. It is now 1.0. |
| A forked child kept a dead node's region | 92 MiB stayed through the inherited descriptor. | A rank closes the file once it has mapped it. |
| A process under `mlockall` took every page of the region | Its first calls took 0.76 s, with a node of 1 GiB. | The mapping is unlocked before it is opened. They now take 0.015 s. |

The tests are in `tests/cluster/test_near_client.py` and `tests/unit/near/shared_memory_test.cc`.

One limit stays, and is now in [SECURITY.md](../SECURITY.md). Holders of one token can write each other's slots, and anyone can compute the checksum. So even a token that can only read can forge what
its other holders on that machine restore. That follows from the design, and was not tried. Giving such tokens no region would close it, at the cost of their near copies.

## The checks that were replaced

Two unit tests of the old shared buffers had no successor, and are back: that room is found if and only if there is any, and that a restore goes around stalled ones that hold all the room.
Those of the keeper's own fetches and of the relay for one server went with their code.

With near copies on, the Python tests pass but for one. It measures resident memory, which now includes the pages of the region that a client has touched.
