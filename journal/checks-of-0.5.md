# What was run for 0.5.0, beyond CI

| Check | Commit | Result |
|---|---|---|
| An independent record of clients' calls | 829d608c | No violation. [The verdicts](verdicts-0.5.md) count the open bugs too. |
| The simulator, 200,000 fresh seeds from 170347606885200 | 65804dfb | All passed. |
| The cluster suite under AddressSanitizer and UBSan | 0c0b2663 | 547 passed and 6 were skipped, with no report. Later fixes were not run so. |
| The same under ThreadSanitizer | 829d608c | 544 passed, 6 were skipped, and 3 failed: see below. |
| The engines' suite | 0c0b2663 | 551 of 752 ran, and none failed. |
| Parts of it again, with most of the rest | After the last change to the connectors | 80 passed, 3 failed as expected, and none otherwise. The tests of models, ranks and the fleet did not run at either commit, nor did some others on vLLM 0.32. |
| Upgrades of six real pools of 0.4.0, stopped or killed | 0c0b2663 | 504 live keys were exact, and 456 removed ones stayed gone. Its README's example runs. |
| `./dev test install` | 0c0b2663 | The wheel passed on Debian 12 and 13. The builds from source were cut short, and the tests of the image and of systemd were not run. |
| `tests/gpu` | | Not run, for want of a GPU. |
| [The standard runs](cost-of-fixes-0.5.md) | eec32d4e, 829d608c | No call failed. |

## The three failures under ThreadSanitizer

- `test_a_restore_of_runs_outlasts_the_token_that_signed_its_passes` had the only report. The test itself reads a buffer while its restore runs, to learn that the first chunk has come.
- `test_a_writer_that_only_reminds_keeps_its_space_no_longer_than_its_claim[never sums]` never saw the space in use, in two runs of two. Probably its 32 MiB take longer than its claim in that build.
- `test_removes_a_drain_and_a_repair_are_carried_through` had lookups fail at a load of over 100, and passed when the machine was calmer.

None of them was changed.
