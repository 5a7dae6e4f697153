# What the first fixes for 0.6.0 cost

Nothing that these runs can show. 4660a828 and 9a1b3ac9 took turns on 32 idle cores of an AMD EPYC. No byte was wrong, and no restore failed.

| Each cell: 0.5.0, then the fixes | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|
| `narrow`: mean wait over a perfect link's | 1.091, 1.084 | 1.054, 1.040 | 1.069, 1.056 |
| p99, ms | 641, 581 | 598, 598 | 655, 642 |
| Hits, % | 47.3, 47.3 | 48.5, 48.5 | 52.6, 52.6 |
| Valid | no, no | yes, yes | no, no |
| CPU s/GB | 3.58, 3.38 | 3.41, 3.16 | 3.68, 3.64 |
| `fast`: restore, Gbit/s | 210, 215 | 218, 221 | 200, 202 |
| `fast`: publish, Gbit/s | 104, 104 | 109, 108 | 99, 104 |

The runs that are not valid hit too seldom on the largest prompts, as before. The metadata run was not repeated.
