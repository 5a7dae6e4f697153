# While a node crashed in every start, its keys could not be put again

**How it showed.** Single copies on such a node could be neither read nor put again, for as long as it went on. With the node dead for good, that takes 13.5 s.

**Found by** the author of [an earlier fix](crash-loop-never-repaired.md), who left it open.

**Cause.** Each start's heartbeat kept the node from being given up, and a Put waits for any holder that is not.

**It is fixed,** at the third attempt. `tests/bugs/crash_loop_blocks_puts.py` showed it. Two fixes were built and undone, since they risked saved objects for the sake of Puts.

1. [Giving the node up](../recovery-on-slow-links.md) after one such death turned saved objects into misses in 4 of 1,500 seeds.
2. After the grace period and four deaths in a row, a Put treated an object that needs the node as a fragment. The script passed, but seed 37 failed the check `revived`: the node had attached, and a claim on its readable object was still renewed.
   Ending claims in the inventory mended only that seed. Three of 10,000 still failed, one of them the check `saved`. With the whole change undone, all three pass, and the simulator again excuses nothing for such a node.

An object also becomes readable through a repair, or when a session opens. [The third attempt](../replacing-unreadable-objects.md) ends no claim for any of those, and decides at the publish.
The script then had 0 of 200 keys blocked.
