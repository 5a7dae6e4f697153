# What was set aside after 0.4.0

Commit b32ecbc has work that CI did not pass. Its fixes, tests and rigs are in the tree. These are not, though their journal entries are:
erasure, `max-age`, reports of restores, a restore's second chance, the sender's round trip, sparing busy relays and their due times, the rebuild's speed-ups,
vLLM's retention hints and new model families, and the manual's new layout with its corrections. Those entries call that commit 0.4.0. The release is 9484a8c.

Smaller buffers for the drives were also tried, to keep a node within its memory bound. They were taken out again: they narrowed the promised sharing of reads,
many readers still passed the bound, and `ssd_buffer_hog_unread crowd` failed with them.
