# A reader of one key counted as demand for its whole run

**How it showed.** In `tests/cluster/test_storm.py`, the nodes received up to two thirds more than the winners had written. Each writer reads one key back. The leader reckoned eight, took them for a crowd, and had whole runs relayed.

**Fix.** Demand counts no more members than the lookup has keys. That is still too many if one lookup has a few keys each of several runs on one shard.
