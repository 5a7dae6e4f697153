# Near copies were charged to the engine's container

A tester of deployments found it. On Linux 5.10, an engine that needed 26 MiB and had 256 was killed after 57 chunks of 4 MiB, and again at each restart. With huge pages denied, 6.1 did the same.

**Cause.** Linux charges a page of shared memory to whoever makes it, for as long as it exists. The node made one page in 512, left the rest to `MADV_COLLAPSE`, and ignored that call's result.

**Fix.** When the collapse fails, the node makes the pages with `fallocate`, which every kernel has. If that fails too, the region does not grow. The node also makes the board's pages, which a client made just by reading them.

**Cost.** Each region takes its board's 1 MiB at once. Without huge pages a client still pays for its own page tables, a 512th of what it has read, until it exits.

**Test.** `SharedMemory.LeavesARankNoPageToMakeWhenACollapseFails` turns huge pages off for its process, and checks that a rank adds no page to the file.
