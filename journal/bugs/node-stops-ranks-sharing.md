# Beside a full node, ranks each fetched the whole prompt

A tester of near copies found it. With all defaults and chunks of 40 MB, four ranks fetched each prompt four times, and once with `near_copies=False`.

**Cause.** The node keeps a sixteenth of its memory for ranks, whatever their `shared_bytes`, and kept them though no chunk fitted.

**Fix.** The node notes the largest object that they could share in buffers of their own. While it cannot give them four times that, it sends them to those buffers, where the restore under way goes on. Refusing all whose `shared_bytes` exceed the sixteenth would have cost them their near copies on every node under 16 GiB.

**Test.** `test_ranks_share_objects_that_are_too_large_for_their_full_node`.
