# Reading evicted objects from a node whose file system was full

Two of three nodes had a full file system. After the last Put, reading alone evicted 20 of 80 objects.

**Cause.** A full drive is tried again each second, and then seemed to have room, so the node promoted without limit. It could demote nothing in exchange.
Its last ticket had been one without room, which lets a node evict until the next ticket comes. So it restored its headroom by evicting.

**Fix.** While no new replica comes in, such a node evicts nothing, and promotes only into memory beyond its headroom. It now also tries its drive again, which it did not while it could evict.

**Test.** `tests/bugs/reads_evict_on_full_drive.py`.

**Cost.** Such a node serves its hot objects from the SSD.
