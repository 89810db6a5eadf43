# Tests that the interval of the cluster time has replaced

| Old test | It asserted | Contradiction | Replacement |
|---|---|---|---|
| `only_the_resumed_one_of_three_machines_reports_its_time_as_unconfirmed`; the last check of `wrong_wall_clock_does_not_confirm_the_jump_of_a_peer` | Two of three nodes confirm a time. | T2; that was TIME-26. | `bounds_of_three_machines_include_the_pause_of_one`; both check both ends of the interval. |
| `two_paused_machines_of_four_leave_the_confirmation_to_clients`, `bounds_of_a_disputed_time_include_the_correct_time`, `two_jumped_machines_of_three_report_the_correct_time_as_lower_bound` | `is_time_verifiable`, `max_time_lead_us`, `max_time_lag_us` | T2 removes the fields. | The same faults with `check_disputed_bounds`; the first is now `two_paused_machines_of_four_cause_a_warning`. |
| `unconfirmed_ttl_delays_no_other_expiry` (**weaker fault**) | A TTL ends while all calls fail and Raft messages pass. | T2: a deletion needs a round, which consists of calls. | The same assertions, but `ReadClocks` passes. |
| `update_estimate_returns_expected_estimate`, `restarted_node_adopts_confirmed_time_within_the_bounds`, `two_wrong_clocks_never_confirm_a_wrong_time` | A restarted node adopts the time of one peer. | T2; that peer may have been paused. | `estimate_has_expected_bounds_and_confirmed_time`, and `bounds_contain_the_correct_time_while_two_machines_are_wrong`, which adds wrong monotonic clocks. |
| `verifiable_time_is_confirmed_only_by_a_matching_local_clock`, `disputed_time_has_the_bounds_of_the_nodes_and_is_not_cached` | The clock of a client decides a tie, whose time is not cached. | T2: caches keep both ends. | `disputed_time_has_the_bounds_of_the_nodes` |
| `local_clock_is_used_only_if_it_agrees` | The extrapolation of one time | T2 | `local_clock_is_used_only_if_it_is_plausible`, `step_of_the_local_clock_invalidates_a_sample` |
| The mock node of the client tests | An unconfirmed node keeps its wrong time with `verify_time`. | T2: a sampled interval is correct. | It then reports the time of the quorum. |
| `test_refresh_keeps_a_later_expiry_time` | No refresh lowers an expiry time. | T3 | `test_refresh_lowers_an_expiry_time_in_the_future`; the old assertion remains for nodes of version 5. |
| `test_sweep_waits_for_a_confirmed_time`, `test_unconfirmed_time_decides_no_ttl`, `test_unconfirmed_time_omits_no_item` | A time with the flag "unconfirmed" decides nothing, and a put replaces an item with a TTL under it. | T2: a time is an interval or an error. | `test_sweep_deletes_by_the_earliest_time`, `test_items_without_a_ttl_need_no_clock_samples`; the third uses a wide interval. |
| `test_ttl_starts_at_the_time_of_the_leader_after_a_read` | The order of the native calls | Renamed call | `test_ttl_starts_at_a_time_that_is_sampled_after_the_read` |
| `worker_on_jumped_machine_misses_live_items.py`, `jumped_node_gives_clients_a_future_time.py` | A worker with a correct clock reads an item that expires within the jump. | T2: that read raises `UnavailableError`. | The stopped nodes start before the last read; the assertions are unchanged. |

## Verdict of the independent tester on the table above

I compared the scenarios, the mock, the Python tests and the scripts with `git diff f5579644`, but not the unit tests of `estimate.rs` and `cluster_time.rs`.
T2 and T3 justify the changes, also the weaker fault. I found no missing entry.

- The two scripts of the last row no longer checked the read of a correct worker during the dispute. They do again: it may raise `UnavailableError`, but must not hide the item.
- `verifiable_time_is_confirmed_only_by_a_matching_local_clock` also guarded the predicate that selected the time of request IDs, which then regressed (TIME-29).
  `request_id_has_the_local_time_during_a_dispute` covers that now.

# Tests that the tagged commit entry has changed

| Old test | It asserted | Contradiction | Replacement |
|---|---|---|---|
| `shard_matches_the_model` | The effect of `SetInitialOffset` at any position | It is a field of an append, and no release wrote it elsewhere. | The same test and seed, in which some appends have an `initial_offset` |
| `ttl_of_an_imported_group_counts_from_the_import` | The effect of `RestartTtl` | The decoder converts it. | The same assertions with `ttl_start_time`; `recorded_entries_keep_their_effect_in_every_encoding` has entries with `RestartTtl`. |

## Verdict of an independent reviewer on the tagged commit entry

Both replacements are as strict for the entries that f5579644 writes, and for `RestartTtl` as the last operation. I read the test changes of e0eb7539,
`compat.rs`, the recorder in e41e4986 and the writer in f5579644. I ran none of these tests, and did not read the writer of format 3.

- `shard_matches_the_model`: f5579644 writes `SetInitialOffset` only directly before its append. The model still checks the offset. The same seed
  now yields another sequence, because the generator draws other values.
- `ttl_of_an_imported_group_counts_from_the_import` alone is weaker, because it no longer decodes `RestartTtl`. The recorded log closes that gap: the recorder
  appends it to a commit of format 3 with probability 0.5, with a time on either side of the write time, and the test compares all rows with those of f5579644.
- The table omits three conversions, whose assertions are unchanged: `initial_offset_above_the_limit_of_format_4_needs_cluster_version_5`,
  `clamp_lowers_future_ttl_starts_except_those_of_later_commits`, and `commit_at` in `ttl_stamps.rs`.
- It also omits that `build_commit` now always encodes a TTL start. A commit without one is covered by the recorded log.
- No test names the two errors of `upgrade_operations` for a misplaced operation.
