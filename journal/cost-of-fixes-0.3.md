# What the fixes for 0.3.0 cost, together

`kvtarn bench replay --seed 7 --brief`, the standard run, at 3cd7f4d and at 786bafc. They ran alternately, three times each, on a 32-core EPYC machine that did nothing else. Every run is here, in order.

| | 3cd7f4d | 786bafc |
|---|---|---|
| Restores' p99, ms | 719, 734, 734 | 761, 733, 768 |
| That, over the link limit | 1.16, 1.23, 1.22 | 1.22, 1.18, 1.22 |
| Restores' p50, ms | 53, 55, 54 | 58, 57, 59 |
| A plain miss's p99, ms | 13.4, 8.9, 12.8 | 10.8, 12.7, 14.9 |
| Hit rate, %, of an ideal 55.3 | 48.6, 50.1, 50.8 | 52.1, 52.6, 52.1 |
| Puts refused, % | 0.8, 0.3, 0.5 | 0.5, 0.6, 1.3 |
| Processor, s/GB | 3.39, 3.31, 3.29 | 3.35, 3.37, 3.46 |
| Failed restores, and wrong chunks | 0 | 0 |
| The benchmark's own verdict on the run | not valid | valid |

So the median wait is about 7% longer and the p99 about 4%, while more chunks hit and so more bytes are restored. Against the link limit, which allows for that, nothing has changed.
The runs of 3cd7f4d called themselves not valid, and the brief output does not say why. Take the comparison as a rough one.
