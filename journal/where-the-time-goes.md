# Where the main job's time goes

## The question that one machine leaves open

On 1,820 nodes, how far is a restore's wait from what the links allow, in which phase is the rest spent, and what gives way first as the load rises?

1,820 busy nodes take about 100 cores, and popular prompts and the metadata servers' packets grow with the fleet, so 32 cores cannot answer. The smallest cluster that can is [that of the last runs](twenty-six-racks.md).
