# 1,808 nodes again

## The question that one machine leaves open

Do about 1,800 nodes lose any saved object, give up any sound node or depose a sound metadata server, at a load that plain sockets carry and at one that they do not,
also when a metadata machine and then a rack are lost?

[The first run](sixteen-racks.md) did all three. On one machine, 36 servers in six racks no longer give up a node. But that run's collapse came of its number of callers: their detours
used up the metadata servers' descriptors and packets. 1,808 busy nodes and their clients took 100 cores, so 32 cannot show it.

The smallest cluster that can answer is the same as before: three machines for metadata, and sixteen of eight cores with 113 nodes each.
