# Half load at full size

## The question that one machine leaves open

Do 1,820 nodes carry the main job at half of their links' rate, in a full pool, once writers share a prompt and readers feed readers? What gives way first as the load rises?

The small run has neither the metadata servers' packets nor the most popular prompts of a large fleet. 1,820 busy nodes take about 100 cores, so the smallest cluster that can answer is [that of the last runs](where-the-time-goes.md).
