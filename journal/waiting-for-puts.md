# A restore may wait for Puts that are under way

Agents' traffic hit 5 to 11 points under the ideal LRU, even with no Put refused. The replay's report now puts each lost hit down to a cause (`lost_hits`).

These are single runs of `kvtarn bench replay --scale=0.04 --load=50% --workload=agent --seconds=20`, with the preset `check`, on four cores of a busy machine. No Put was refused, and no restore failed.

| Points of the bytes asked for | Seed 2 | With `--wait=1s` | Seed 3 | With `--wait=1s` |
|---|--:|--:|--:|--:|
| The ideal LRU | 77.0 | 77.0 | 69.5 | 69.5 |
| Evicted | -1.9 | -1.4 | -5.4 | -4.9 |
| Being written | -0.4 | 0 | -3.1 | -0.3 |
| Beyond the ideal | 0 | 0 | +0.9 | +1.1 |
| kvtarn | 74.7 | 75.6 | 61.9 | 65.4 |
| Valid | No | Yes | No | Yes |
| p99 wait, ms | 1,284 | 1,323 | 700 | 1,048 |
| Mean wait over a perfect link's | 1.20 | 1.28 | 1.22 | 1.38 |

**Eviction is the larger cause, and is untouched.** This traffic is steep in capacity: on seed 3, an ideal LRU with 6% less room hits 6.5 points less. The pool's free headroom alone could explain that, which was not proven.

**Waiting wins back nearly all of the rest,** and the restore pays for it. Whether that is cheaper than computing the chunks only the caller knows, so `wait` is off by default.

It did not help a pool that was short of cores. At `--scale=0.125` on the same four, hits were 68% without it, and 60% with `--wait=2s`, where a third of the Puts were refused.
That was one run each, and the machine's load may have caused it.

## How

A miss says whether the key has a live claim. The restore reads the chunks before it, and asks again after a quarter of the time that it has taken so far, between 5 and 100 ms. The leader counts only the first miss.

The leader could instead remember readers and answer them at the publish, as it does waiting writers. That would save up to a fifth of the wait, but a crowd behind one Put would
need a bounded list, and readers would have to ask again after a failover anyway. It was not built.
