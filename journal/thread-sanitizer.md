# ThreadSanitizer on the cluster suite

For 0.3.0, [21 tests failed](last-runs-0.3.md) under `PRESET=tsan`, and their causes were guessed. This time **176 of 450 tests ran, so the suite is not yet shown to pass.** At their last run
173 passed, 3 were skipped and none failed. No report was of a race in kvtarn, and no test is newly skipped.

## The sanitizer's own faults

Each was reproduced with GCC 12.2, in a program of a few lines that has none of kvtarn's code.

| Symptom | Proof | Remedy |
|---|---|---|
| "Read lock of a write locked mutex" after a fork | Take a write lock, fork, and call `pthread_rwlock_init`. `pthread_rwlock_tryrdlock` then succeeds, and is reported. | The child tells the sanitizer that the lock is open. |
| A race in freeing a promise's state, as a node stops | 3,000 threads that only call `set_value_at_thread_exit` match the suppression 387 times, and the report names the same address in libstdc++. The code there lowers the count with `lock xadd`, unseen. | A suppression of that one `_M_destroy`. |
| A race in `_dl_deallocate_tls` | Thirty detached threads that each set a thread variable of a loaded library match the suppression 21 times. | A suppression of that function. |
| A benchmark's child cannot enter a namespace | After a fork, `setns(CLONE_NEWNS)` gives EINVAL only under the sanitizer, which starts a thread there. It succeeds after `unshare(CLONE_FS)`. | The fleet calls that first. `unshare(CLONE_NEWUSER)` fails too, and has no remedy: run these tests as root. |
| "failed to allocate 0x1ff3c32beb000 bytes at address 100000401000" | Put a loaded library's thread variables 16 bytes into a page, after a heap block that holds a pointer and the number 2^20. The sanitizer takes the block for their header, and dies with the same address. | `intercept_tls_get_addr=0`. |

**What failed.** The lock was first given a suppression. The sanitizer then took it for held for ever, and reported eight cycles with `PostingThread`'s mutex. Suppressing those would have hidden true cycles.

## A race on purpose

`test_a_reader_that_misuses_its_buffers_takes_nothing_from_the_others` restores twenty objects into one buffer at once, and the report is true. A suppression of `ReceivePayload` would hide the races that matter most,
so `racy_buffer` exempts that buffer alone.

## Failures with no report

These failed with about one test to a core, or more. Lack of CPU is the likely cause, but a pass with more room does not prove it.

| Test | Failure | With three cores or more to a test |
|---|---|---|
| `test_rotation_under_load_fails_no_call` | Fewer than 50 rounds in 60 s | Died once of the wrong guess above; passed with the remedy |
| `test_three_times_the_capacity_wastes_little_of_it[restores]` | Errors after the surge | Passed |
| `test_by_default_a_byte_costs_a_quarter_more_and_outlives_one_node_after_another` | 1.297 bytes received for each stored | Passed |
| `test_two_rolls_fail_no_call[metadata first]` | A Put was refused | Passed |
| `test_a_prompt_larger_than_the_room_for_copies_passes_through_it` | No read fanned out | Passed |
| `test_a_crowd_is_served_by_every_link_and_nobody_is_blamed`, small pieces | 24 relays failed | Passed |
| `test_removes_a_drain_and_a_repair_are_carried_through` | `longest_remove_ms` was infinite | Passed |
| `test_leases_are_tested_across_a_failover` | The benchmark did not end in 300 s | Passed |

## The tests that ran

They ran in parts, while the remedies were added: the first tests of every file, then the second, and so on. Each passed at its last run unless it is marked. Tests that were interrupted are left out.

| File | Ran | Tests |
|---|---|---|
| `test_bad_disks.py` | 4 of 15 | `test_a_disk_damaged_while_its_node_was_down[bit_flipped]`<br>`test_a_disk_damaged_while_its_node_was_down[torn]`<br>`test_a_disk_damaged_while_its_node_was_down[wiped]`<br>`test_a_disk_rolled_back_in_whole_or_in_part[catalogue*]` |
| `test_bad_input.py` | 4 of 44 | `test_a_bad_argument_is_named[arguments0-frobnicate]`<br>`test_a_bad_argument_is_named[arguments1---dir]`<br>`test_a_bad_argument_is_named[arguments2---memory]`<br>`test_a_bad_argument_is_named[arguments3---meta]` |
| `test_bars.py` | 3 of 3 | `test_a_drive_that_is_rolled_back_past_thousands_of_removes_loses_only_what_was_removed`<br>`test_a_rebuild_reads_more_from_etcd_than_one_answer_holds`<br>`test_a_remove_needs_etcd_and_no_node` |
| `test_bench.py` | 12 of 14 | `test_a_bad_trace_line_is_named_before_anything_starts`<br>`test_a_crowd_on_a_fleet_reads_from_ssd_beside_other_load`<br>`test_a_dumped_workload_is_a_trace`<br>`test_a_fleet_that_is_killed_leaves_nothing`<br>`test_a_fleets_bytes_cross_its_links_and_no_faster_than_they_allow[kvtarn]`<br>`test_a_fleets_bytes_cross_its_links_and_no_faster_than_they_allow[sockets]`<br>`test_a_replay_starts_its_own_servers_and_leaves_nothing[kvtarn]`<br>`test_a_replay_starts_its_own_servers_and_leaves_nothing[sockets]`<br>`test_a_second_replay_on_one_pool_meets_none_of_the_first_ones_keys`<br>`test_a_wide_replay_scales_its_pieces`<br>`test_the_floor_is_measured`<br>`test_the_parts_of_a_run_merge_into_one_report[replay]` |
| `test_commands.py` | 5 of 8 | `test_an_object_goes_in_comes_out_and_is_removed`<br>`test_clear_empties_one_namespace_and_no_other`<br>`test_status_of_a_pool_that_is_not_there`<br>`test_status_says_what_is_wrong`<br>`test_the_counters_are_current` |
| `test_credentials.py` | 4 of 24 | `test_a_bad_credential_is_not_admitted`<br>`test_a_monitoring_token_is_told_that_it_may_not_move_a_server[drain]`<br>`test_narrow_tokens_do_what_they_say`<br>`test_python_raises_and_commands_exit_with_4` |
| `test_debug_log.py` | 2 of 2 | `test_a_kill_loses_no_line_of_what_was_confirmed`<br>`test_a_server_outlives_a_limit_on_the_size_of_its_log` |
| `test_detour.py` | 2 of 2 | `test_a_caller_is_passed_on_after_a_restart[relay]`<br>`test_a_caller_is_passed_on_after_a_restart[server]` |
| `test_etcd.py` | 4 of 20 | `test_with_the_safeguard_the_same_write_survives[empty]`<br>`test_with_the_safeguard_the_same_write_survives[old]`<br>`test_without_the_safeguard_a_forgetful_member_votes_away_a_write[empty]`<br>`test_without_the_safeguard_a_forgetful_member_votes_away_a_write[old]` |
| `test_failover.py` | 4 of 12 | `test_a_deposed_leader_answers_nothing_stale[False-True]`<br>`test_a_deposed_leader_answers_nothing_stale[True-False]`<br>`test_a_deposed_leader_answers_nothing_stale[True-True]`<br>`test_a_node_paused_across_a_failover_frees_nothing_under_a_lease` |
| `test_fan_out.py` | 8 of 8 | `test_a_prompt_larger_than_the_room_for_copies_passes_through_it`<br>`test_a_storm_on_a_full_pool_reads_right_and_leaves_the_replicas_sound`<br>`test_losing_a_node_in_the_middle_of_the_tree_costs_only_time[kill]`<br>`test_losing_a_node_in_the_middle_of_the_tree_costs_only_time[pause]`<br>`test_no_node_sends_a_fifth_of_a_hot_chunk_and_the_copies_go`<br>`test_readers_of_swamped_replicas_do_not_flit_between_them`<br>`test_without_fan_out_the_replicas_send_it_all[False]`<br>`test_without_fan_out_the_replicas_send_it_all[True]` |
| `test_file_systems.py` | 3 of 7 | `test_a_node_fills_its_drive_and_restarts[ext4-more than it has]`<br>`test_a_node_fills_its_drive_and_restarts[ext4-most of it]`<br>`test_a_node_fills_its_drive_and_restarts[xfs-most of it]` |
| `test_holds.py` | 3 of 5 | `test_intact_disks_open_whole_with_no_command[down]`<br>`test_intact_disks_open_whole_with_no_command[power cut]`<br>`test_the_tools_say_what_is_held_and_what_to_do` |
| `test_hostile_peers.py` | 4 of 5 | `test_garbage`<br>`test_half_a_frame_is_not_kept_for_ever`<br>`test_huge_frames_under_a_narrow_token`<br>`test_strangers_that_are_silent_or_trickle_are_hung_up_on` |
| `test_http.py` | 4 of 8 | `test_a_restarted_metadata_server_is_ready_only_once_it_is_in_sync`<br>`test_a_server_without_its_pool_is_healthy_but_not_ready`<br>`test_a_token_that_leaves_the_file_stops_working`<br>`test_only_the_probes_are_open_in_a_pool_with_a_token` |
| `test_launch.py` | 4 of 25 | `test_down_stops_paused_processes_too`<br>`test_pools_started_at_once_share_no_port`<br>`test_the_smallest_pool_works`<br>`test_up_returns_a_ready_pool_and_describes_it` |
| `test_lending.py` | 4 of 5 | `test_a_reader_that_dawdles_never_sees_what_took_its_objects_place[False]`<br>`test_a_reader_that_dawdles_never_sees_what_took_its_objects_place[True]`<br>`test_a_writer_may_reuse_its_buffer_as_soon_as_the_put_returns[0]`<br>`test_a_writer_may_reuse_its_buffer_as_soon_as_the_put_returns[1]` |
| `test_may_restart.py` | 4 of 19 | `test_a_yes_holds_up_neither_its_own_rack_nor_anybody_once_it_has_been_used`<br>`test_of_those_who_ask_at_once_one_is_told_yes_until_its_time_is_up[rivals0]`<br>`test_of_those_who_ask_at_once_one_is_told_yes_until_its_time_is_up[rivals1]`<br>`test_rack_after_rack_restarts_with_every_object_readable_throughout` |
| `test_memory_images.py` | 4 of 12 | `test_a_forged_image_is_refused[False]`<br>`test_a_forged_image_is_refused[True]`<br>`test_so_is_one_that_is_offered_to_a_later_rebuild`<br>`test_with_no_token_only_the_files_permissions_stand_in_the_way` |
| `test_meta_bench.py` | 4 of 4 | `test_leases_are_tested_across_a_failover`<br>`test_nodes_demote_while_their_write_budget_lasts`<br>`test_removes_a_drain_and_a_repair_are_carried_through`<br>`test_tenants_at_their_limits_lose_nothing_else` |
| `test_node.py` | 4 of 4 | `test_a_capped_node_keeps_to_its_rate_both_ways`<br>`test_a_node_that_is_told_to_stop_finishes_its_transfers`<br>`test_a_stalled_reader_is_cut_off_so_that_its_space_comes_back`<br>`test_memory_stays_bounded_under_tiny_objects_and_thousands_of_connections` **skipped** |
| `test_noisy_tenants.py` | 2 of 3 | `test_a_tenant_that_clears_ever_more_namespaces_leaves_room_for_the_others`<br>`test_a_tenant_that_clears_without_pause_is_paced_and_holds_nobody_up` |
| `test_operators.py` | 4 of 6 | `test_a_pool_that_is_given_labels_is_healthy_only_once_it_outlives_a_rack`<br>`test_a_slow_restart_is_waited_for_and_costs_a_full_pool_nothing`<br>`test_the_gate_says_no_from_the_moment_that_another_node_is_paused`<br>`test_the_gate_waits_for_the_repair_of_a_node_that_was_retired_as_dead` |
| `test_overload.py` | 3 of 8 | `test_thousands_of_idle_connections_are_held_and_hinder_nobody[node-15000]`<br>`test_three_times_the_capacity_wastes_little_of_it[publishes]`<br>`test_three_times_the_capacity_wastes_little_of_it[restores]` |
| `test_packaging.py` | 3 of 6 | `test_cmake_install` **skipped**<br>`test_the_debian_package` **skipped**<br>`test_the_reference_lists_every_setting_with_its_default[meta-Metadata servers]` |
| `test_pieces.py` | 5 of 11 | `test_a_reader_that_misuses_its_buffers_takes_nothing_from_the_others`<br>`test_a_small_pool_outlives_a_node_with_no_setting[2]`<br>`test_a_small_pool_outlives_a_node_with_no_setting[3]`<br>`test_a_small_pool_outlives_a_node_with_no_setting[4]`<br>`test_by_default_a_byte_costs_a_quarter_more_and_outlives_one_node_after_another` |
| `test_protocol.py` | 4 of 9 | `test_an_offer_of_a_range_is_refused_too`<br>`test_every_server_refuses_any_other[0]`<br>`test_every_server_refuses_any_other[5]`<br>`test_every_server_refuses_any_other[7]` |
| `test_quota_attacks.py` | 3 of 16 | `test_a_publish_of_ten_times_the_quota_is_all_stored[1]`<br>`test_one_large_publish_whose_keys_are_being_looked_up[1]`<br>`test_one_large_publish_whose_keys_are_being_looked_up[3]` |
| `test_quotas.py` | 3 of 8 | `test_a_tenant_that_writes_three_poolfuls_costs_another_nothing[1048576-8-4-1]`<br>`test_a_tenant_that_writes_three_poolfuls_costs_another_nothing[4194304-1-1-1]`<br>`test_a_tenant_that_writes_three_poolfuls_costs_another_nothing[4194304-1-1-3]` |
| `test_record.py` | 3 of 3 | `test_a_record_keeps_its_clears_as_it_grows_into_pages_and_shrinks`<br>`test_a_record_of_the_first_release_is_refused_by_name_and_left_alone`<br>`test_elections_pauses_and_a_power_cut_hold_nothing` |
| `test_repair.py` | 1 of 5 | `test_killing_a_node_under_load_loses_nothing_and_is_repaired` |
| `test_restore.py` | 3 of 14 | `test_a_restore_fills_the_longest_cached_prefix`<br>`test_a_restore_says_which_leading_chunks_are_ready_while_it_runs`<br>`test_readers_racing_eviction_get_no_wrong_byte_and_need_no_guard` |
| `test_roll.py` | 4 of 4 | `test_a_command_that_fails_stops_it`<br>`test_a_server_that_does_not_come_back_stops_it`<br>`test_a_service_manager_asks_about_its_server_by_the_settings_file`<br>`test_it_restarts_every_server_and_fails_no_restore` |
| `test_roll_under_load.py` | 1 of 3 | `test_two_rolls_fail_no_call[metadata first]` |
| `test_rolling_restart.py` | 2 of 2 | `test_a_node_that_stops_leaves_no_put_in_doubt`<br>`test_a_rolling_restart_under_load_fails_no_restore` |
| `test_room_for_memory.py` | 4 of 4 | `test_a_node_that_is_told_to_keep_no_memory_needs_no_room`<br>`test_by_default_the_memory_waits_longer_than_repair_does[flags0-1h-120]`<br>`test_by_default_the_memory_waits_longer_than_repair_does[flags1-300s-300]`<br>`test_the_gate_says_no_until_there_is_room` |
| `test_secrets.py` | 4 of 7 | `test_a_lost_token_file_neither_opens_the_pool_nor_revives_an_old_token`<br>`test_no_secret_or_key_is_on_the_wire_or_in_logs_or_listings`<br>`test_revocation_cuts_live_connections`<br>`test_rotation_under_load_fails_no_call` |
| `test_several_drives.py` | 3 of 8 | `test_a_node_with_an_empty_drive_among_full_ones_says_that_it_has_room`<br>`test_every_drive_fills`<br>`test_the_drives_share_the_objects_and_may_come_back_in_any_order` |
| `test_slow_node.py` | 2 of 2 | `test_the_status_names_a_slow_node`<br>`test_what_is_read_from_a_slow_node_comes_to_be_held_elsewhere` |
| `test_ssd.py` | 2 of 11 | `test_a_standing_queue_of_writers_skips_demotions_until_the_disk_has_caught_up`<br>`test_leaving_memory_loses_no_replica` |
| `test_stalled_log.py` | 4 of 4 | `test_a_clients_calls_end`<br>`test_a_metadata_server_leads`<br>`test_a_reader_that_resumes_gets_the_lines`<br>`test_a_server_serves_and_stops` |
| `test_standard_runs.py` | 3 of 3 | `test_a_rate_stands_beside_that_of_plain_streams[fast-restore-2ms]`<br>`test_a_rate_stands_beside_that_of_plain_streams[shared-publish]`<br>`test_the_main_job_stands_beside_a_perfect_link` |
| `test_stop_hook.py` | 1 of 1 | `test_the_charts_stop_hook_asks_the_gate_once` |
| `test_storm.py` | 1 of 11 | `test_with_a_quarter_of_the_writers_killed_the_rest_finish_and_the_space_comes_back` |
| `test_strangers.py` | 3 of 4 | `test_a_flood_of_handshakes_falls_on_threads_that_serve_nobody_else`<br>`test_a_stranger_cannot_choose_a_costly_key_exchange`<br>`test_one_key_update_is_taken_and_a_stream_of_them_is_not` |
| `test_tenants.py` | 3 of 8 | `test_evictions_are_counted_for_the_tenant_that_suffers_them`<br>`test_names_outlive_their_clients_and_every_metadata_server`<br>`test_namespaces_says_what_each_holds_and_how_it_misses` |
| `test_tls.py` | 4 of 7 | `test_a_certificate_is_good_for_its_host_only_and_cannot_relay_a_proof`<br>`test_a_mismatch_is_named`<br>`test_a_refused_write_leaves_the_connection_in_step`<br>`test_the_main_job_survives_deaths_and_shows_nothing_on_the_wire` |
| `test_token_files.py` | 3 of 8 | `test_a_server_does_not_start_on_a_doubtful_file[# The token goes here.\n-no token]`<br>`test_a_server_does_not_start_on_a_doubtful_file[the-pool-token-of-these-tests  # since May\n-line 1 has a comment]`<br>`test_comments_are_not_tokens` |
| `test_unknown_drives.py` | 3 of 5 | `test_it_is_left_alone_and_opens_whole_once_mended[flipped label]`<br>`test_it_is_left_alone_and_opens_whole_once_mended[later format]`<br>`test_it_is_left_alone_and_opens_whole_once_mended[lost label]` |
| `test_warm_restart.py` | 3 of 21 | `test_the_order_of_eviction_is_kept_too`<br>`test_with_one_replica_a_restart_of_every_node_in_turn_keeps_every_object[0]`<br>`test_with_one_replica_a_restart_of_every_node_in_turn_keeps_every_object[64MiB]` |
| `test_wide.py` | 2 of 2 | `test_a_crowd_is_served_by_every_link_and_nobody_is_blamed[pieces that take turns]`<br>`test_a_crowd_is_served_by_every_link_and_nobody_is_blamed[pieces too small to measure a link by]` |
