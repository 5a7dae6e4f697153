# What was set aside after 0.4.0

Commit b32ecbc has work that CI did not pass. Its fixes, tests and rigs are in the tree. These are not, though their journal entries are:
erasure, `max-age`, reports of restores, a restore's second chance, the sender's round trip, sparing busy relays and their due times, the rebuild's speed-ups,
vLLM's retention hints and new model families, and the manual's new layout with its corrections. Those entries call that commit 0.4.0. The release is 9484a8c.

The drives' smaller buffers were taken out for a while, on the wrong guess that they made `ssd_buffer_hog_unread crowd` fail (16 to 182 ms). It failed without them too.
That case was marked fixed in 0.4.0, so it may be a regression. It is now marked open, and its cause is not known.
