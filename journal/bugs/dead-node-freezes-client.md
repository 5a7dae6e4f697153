# A client stood still while it freed its dead node's near copies

A tester of near copies found it. With 4 GiB of them in small pages, a lookup with a timeout of 0.2 s took 1.2 s.

**Cause.** The last process to unmap a region frees its pages, and the client did that on the thread that ends its calls.

**Fix.** A region that it has left, and its own keeper, are destroyed on a thread of their own. The pages are unmapped 16 MiB at a time, since no other thread can map anything meanwhile. The slowest lookup then took 0.01 s.

**Test.** `test_no_thread_that_serves_calls_frees_a_dead_nodes_pages` compares the threads' processor time.
