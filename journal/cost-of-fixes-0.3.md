# What the fixes for 0.3.0 cost, together

`kvtarn bench replay --seed 7 --brief`, the standard run, at 3cd7f4d and at 8976c7b. They ran alternately, three times each, on a 32-core EPYC machine that did nothing else. Every run is here, in order.

| | 3cd7f4d | 8976c7b |
|---|---|---|
| Restores' p99, ms | 746, 722, 720 | 789, 759, 777 |
| That, over the link limit | 1.25, 1.16, 1.16 | 1.29, 1.21, 1.26 |
| Restores' p50, ms | 54, 55, 53 | 58, 57, 55 |
| A plain miss's p99, ms | 14.9, 10.5, 9.7 | 12.2, 9.7, 15.0 |
| Hit rate, %, of an ideal 55.3 | 48.3, 51.0, 50.5 | 51.7, 52.0, 52.2 |
| Puts refused, % | 0.4, 0.3, 0.5 | 0.8, 1.2, 0.6 |
| Processor, s/GB | 3.31, 3.15, 3.23 | 3.16, 3.29, 3.41 |
| Failed restores, and wrong chunks | 0 | 0 |
| The benchmark's own verdict on the run | not valid | valid |

So the median wait is about 6% longer and the p99 about 8%, and twice as many Puts are refused. More chunks hit, and so more bytes are restored. An earlier comparison, at 786bafc, gave 7% and 4%.
The runs of 3cd7f4d called themselves not valid, and the brief output does not say why. Take the comparison as a rough one.
