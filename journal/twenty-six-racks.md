# 1,820 nodes in twenty-six racks

## The question that one machine leaves open

Do about 1,800 nodes carry the main job through the loss of a metadata machine, a rack and a third of the fleet, wherever plain sockets carry it?

[The last runs](sixteen-racks-again.md) collapsed at half of the links' rate, when their machines could not pass enough packets. Since then clients admit restores by what the network carries, a Put replaces an object
that cannot be read, and late trials end. 1,800 busy nodes take about 100 cores, so 32 cannot show whether that is enough. A rack of 113 servers was more than its machine could carry,
so the smallest cluster that can answer has 70 in each of 26 racks, and three machines for metadata.
