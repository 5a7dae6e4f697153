# Detours swamp a large pool whose network is overloaded

This is open. On 1,808 nodes behind slow, full links, callers took long round trips for partitions. Their detours added packets and connections, until
the metadata servers ran out of descriptors, gave up sound nodes, and deposed one of their own. No byte was wrong.

[The run](../sixteen-racks.md#the-main-job) has the figures. No test on one machine shows it yet.

**It lost objects.** When a rack was also lost, four objects with 15 keys became misses. Each had a replica in that rack, and another on a sound node that the leaders had given up.
