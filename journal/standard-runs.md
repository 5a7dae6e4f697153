# The standard runs, and each corner before the redesigns

The README's figure was one corner: large chunks behind 2.7 Gbit/s, where kvtarn is near the link's limit. The corners where it is far from any limit had been measured with throw-away rigs, and
nine scripts in `tools/` measured other things. `./dev measure` now makes all of them.

## Choices

- **Most corners are flags of the existing benchmarks.** A second harness would have had to check bytes and pace requests all over again. So `narrow` and `wide` use the main job's traffic, and not the rigs'.
  The mean over a perfect link's still came out alike: 1.35 here, and 1.40 in the rig.
- **`kvtarn bench rate` checks bytes between calls, with the clock stopped.** A checker that ran beside the calls would take memory bandwidth from them. The price is that the pool gets pauses.
- **The round trip is added only against the payload's direction,** since this kernel has no netem, and the payload must not pass through a process.
- **The first floor was wrong.** Its streams carried 150 Gbit/s, at more CPU for each byte than kvtarn's restore, which a floor cannot do. The first guess was that its threads contended for one process's pages. With a process for
  each end they carried 153, 205 and 180. Then three changes together, not timed apart, gave 321, 346 and 347 in alternate runs: no `TCP_NODELAY`, `MSG_WAITALL`, and an aligned buffer. CPU fell from 0.78 to 0.49 s/GB.
  The data path should try the same three. A throw-away program of plain streams carried 244 to 291 in those runs.

## The figures

At 8eb6933 and its parent, which differ in one test. Their data path and metadata are those of 7bf192d. One run each, with seed 2, on a quiet virtual machine of 32 AMD EPYC cores. No byte was wrong.
Mooncake Store is 0.3.15 with `hp_tcp`, and keeps one copy.

| Gbit/s (CPU s/GB) | kvtarn | Mooncake Store |
|---|--:|--:|
| `fast`: restore | 129 (0.62) | 105 (1.43) |
| At 2 ms | 37 (0.77) | 94 (1.39) |
| `fast`: publish | 35 (1.86) | 52 (1.65) |
| At 2 ms | 7.5 (2.48) | 51 (1.50) |
| `small`: restore | 52 (0.97) | 37 (1.29) |
| `small`: publish | 4.0 (11.6) | 32 (1.72) |
| `shared`: restore, share of the link | 41% | 24% |
| `shared`: publish | 29% | 11% |

With the mended floor, three runs at 7e771ae restored at 134, 143 and 138 Gbit/s, which is 0.40 to 0.42 of the streams. At 2 ms they published at 7.7 to 7.9, where the streams carried 180.
In `shared`, 16 plain streams took 68 to 74% of the link. In Mooncake's two `fast` publishes, 181 and 161 chunks were refused or could not be read back.

| | p99, ms | Link limit | Mean over perfect | Shortest quarter's slowdown, p50 and p99 | Hits (ideal) | Puts refused | CPU s/GB |
|---|--:|--:|--:|--:|--:|--:|--:|
| `narrow` | 713 | 650 | 1.35 | 2.7, 17 | 47.0% (52.1) | 11.6% | 6.4 |
| `narrow`, Mooncake | 2,248 | 710 | 4.36 | 12, 154 | 55.9% (58.9) | 6.8% | 13.5 |
| `wide` | 3,880 | 2,288 | 1.66 | 2.1, 12 | 50.0% (56.9) | 2.5% | 24.0 |

Both of kvtarn's runs hit too seldom to be valid.

| `faults`, three runs at a time on ten cores each | None | Kill | Pause | Cut | Link at a tenth | Large packets lost |
|---|--:|--:|--:|--:|--:|--:|
| Of a node: others' p99, ms | 483 | 479 | 509 | 530 | 682 | 579 |
| Others' longest | 873 | 520 | 987 | 907 | 941 | 1,611 |
| Of a metadata server: p99 | 478 | 485 | 497 | 505 | | |

No other server's restore failed. The link limit's p99 was 553 ms, but 388 in the run with a killed node, which had other hits, and 473 where all eight servers count.

- **`crowd`:** the last of 900 waited 4.75 s, which is 3.2 times a lone reader. Others' p99 was 2.6 times normal. Nobody failed.
- **`metadata`:** 94,400 of 120,000 lookups a second were answered, so the p99 is infinite, beside 15,400 Puts.
- **`nodes`:** 1,800 were ready in 5.2 s. Idle, a node used 0.34% of a core, and a metadata server 251%. A restore's p99 was 16.5 ms, where a lone one took 3.3, and a call opened 10.3 connections.
  A Remove took 41 ms. The longest wait in a failover was 142 ms, a rack was repaired after 15.9 s, and the index rebuilt in 14.0 s.
