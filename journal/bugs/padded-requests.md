# A padded request took 1.9 MB of a node's memory

**How it showed.** 200 reads of a narrow token grew a node by 388 MB, and 200 writes by 371 MB. A token may have 8,192 of each open, which comes to about 16 GB for reads alone.

**Found by** a review of what a flow keeps, and then on real processes.

**Cause.** A write and a relayed read keep a copy of their request. Protobuf keeps fields that it does not know, and an empty one of two bytes takes 64 in memory.

**Fix.** A node discards the unknown fields of a narrow token's frames.

**Test.** `test_requests_that_are_padded_with_unknown_fields`.

**Cost.** One more walk of each such frame, outside the node's lock. It was not measured.
