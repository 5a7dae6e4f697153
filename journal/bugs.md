# Bugs that the tests found

One entry each, with the layer that found it and those that missed it. The holes that were closed before there was
code are in [model-checking.md](model-checking.md).

- **Demotions waited for each other for ever.** A demotion waits for SSD space; the SSD's coldest replica cannot be
  evicted while its object is being demoted on another node, or promoted on this one; and that copy waits for the first.
  Each ticket lapsed and was issued again at once, so the nodes took no more Puts. Now a replica whose demotion found
  no space is evicted instead. *Found by* the simulator (`liveness`, 2 of its first 5,000 seeds with SSDs, both with room
  for one object). *Missed by* the unit tests; the models have no tiers.
