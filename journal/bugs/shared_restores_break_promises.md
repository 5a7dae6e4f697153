# A restore through shared buffers kept few of a restore's promises

**Found by** a tester of the clients. The last three rows were leads from reading the code.

**Cause.** It was a second implementation of a restore. **Fix.** [There is now one](../one-restore.md).

| Test | How it showed | Why | Now |
|---|---|---|---|
| `shared_calls_end_late` | 4,000 calls ended 10 s late | Every event polled every call | They are ordinary calls |
| `closing_loses_shared_done` | A `done` was never called | The client's thread did not know of the call | Likewise |
| `shared_restore_drops_leases` | A tail was evicted under its restore | One lookup, never renewed | Likewise |
| `shared_restore_waits_for_tail` | A cached head was not restored | That lookup waited for every key | Likewise |
| `begun_shared_restore_shed` | A restore that had begun stopped as overloaded | Each fetch was a new job | Fetches are part of the restore's job |
| `keeper_full_fails_ranks` | A sixth of 5,600 calls stopped as overloaded | Fetches took the places of the keeper's own calls | They have their own bound. Past it, ranks read directly |
| `full_buffers_stall_keeper` | A call with 0.5 s took 25 s | Each want searched every slot | The keeper indexes the stretches that are not busy, and its thread keeps no deadline |
| `large_chunk_starves` | A 40 MiB chunk timed out | Later calls took the room first | No call takes room for which an earlier one waits |
| `test_a_rank_waits_for_no_key_that_only_another_wants` | A rank waited behind another's slow key | A fetch reported in order | It reports each object by itself |
| `AKeeperThatHasNoMemoryTellsNoOtherRankThatThePoolIsOverloaded` | Not shown on real processes | The keeper's shortage passed for the pool's refusal | Only the pool's is passed on |
| `test_a_keeper_gives_up_if_another_group_takes_the_memory_that_it_counted_on` | Groups that start together each passed the check of memory. Shown with a false `/proc/meminfo` | It was made once, before any page was taken | It is repeated until all are taken |

The first eight are scripts in `tests/bugs`. The fixture `both_ways` also runs the client's tests with and without the buffers.

**Cost.** Copies run on the client's thread. Each rank renews its own leases. A rank's restores now count in its own counters, and the keeper's fetches no longer count as restores.
