# What the fixes after 0.6.0 cost the main job

`./dev measure agents --cases sticky --seed 1` ran on an otherwise idle virtual machine of 32 cores, on each commit in turn, three times. Every run was valid, and none read a wrong byte.

| | p50, ms | p99, ms | Hits |
|---|---|---|---|
| ed364cf0 | 7.28, 6.78, 6.96 | 615.0, 615.5, 619.3 | 95.90 to 95.93% |
| 94034e56 | 7.19, 7.02, 6.79 | 614.5, 634.2, 623.8 | 95.87 to 95.88% |

The median p99 rose by 1.3%, which three runs cannot tell from noise. The worst run also waited longest for its host's processors.
Hits fell by 0.02 to 0.06 points in every pair. The cause was not looked for.
