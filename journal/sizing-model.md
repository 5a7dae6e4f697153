# Sizing a pool with no pool

`kvtarn plan` should come within 3 points of a real pool's hit rate. An ideal LRU ignores the write budget, which can cost 30 points. The simulator has every rule, but plays each message, which is too slow for a day's trace at five sizes.
So the model is two lists in recency order, with the nodes' own `WriteBudget` between them. The earlier model of eight nodes was 300 lines of Python that repeated the rules, and had fallen behind them.

Each row is one run of `kvtarn bench replay --scale 0.05 --load 25% --seconds 70` at fe4963c, on seven busy cores, and the model on the same trace at full scale. That commit has neither runs nor placement by fill.

| Traffic; seed | Drive writes a day | Ideal LRU, % | Real pool | Model |
|---|--:|--:|--:|--:|
| mix; 2 | No limit | 49.6 | 49.8 | 47.8 |
| scan; 6 | No limit | 20.6 | 20.9 | 18.3 |
| agent; 4 | No SSD | 78.1 | 75.3 | 76.8 |
| chat; 3 | 1,500 | 57.8 | 40.0 | 41.5 |
| shared; 7 | 1,000 | 75.8 | 63.7 | **68.6** |
| mix; 5 | 500 | 51.8 | 20.8, and 19.6 in a second run | **25.8** |

The model first took memory to be 95% full, and gave 73.1 for the third row. It now takes 99%, which is what a node's headroom leaves.

**Under a tight budget it is up to 6 points too high.** We guessed at its rule for promotion, but the nodes' exact rule changed no digit. It has one budget where the pool has one for each drive, and that is the next guess.
