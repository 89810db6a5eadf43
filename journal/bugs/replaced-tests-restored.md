# Weakened tests, and which of them are restored

An audit of the journal listed these tests. "This change" is the series of commits that added this file.

| Test | State |
|---|---|
| `model one-round` | Done in this change: rolled-back disks, a deposed leader, and a removable rule for each. [All searches](../design/one-round-model.md) pass. With `--rollbacks 0`, the default bounds have the earlier 114,793 states. The single restart, and a power cut with losses, were already back. |
| Its moves, and "no location names wrong bytes" | Left. The earlier model moved only located copies. This one ends when a payload has its locations, and the cutover model continues from there. |
| The write mode above 1,600 commits/s | Partly done in this change. Seeds with `seed % 29 >= 22` alternate between both modes during their faults, and `payloads_of_both_write_modes_survive_two_lost_disks` checks that the switch works. They exhaust the limit on proposed bytes, which selects the same path. `is_cpu_bound` itself stays false, because the simulation has no thread pool. Changing that needs a hook in `Tasks`. |
| The audit after a discarded index | Done by 991042ba, which removed the excuse. |
| `new_leader_does_not_refer_to_a_pack_...` | Done in this change. At version 6, the former partition runs again, and each node is read directly for 10 s. An answer must have the latest version. The other two cases are unchanged. |
| The Raft log of format 5 | Done in this change, on real files. `torn_file_tests.rs` keeps random sectors of each of 120 writes, and random prefixes of both steps of a purge. It assumes that a purge syncs each write, so it would not notice the removal of [that rule](torn-log-rewrite.md). |
| `accepted_loss_of_an_archive_service_...` | Done. The original has no expected failure any more, and runs seeds 0 to 7. Since this change, the variant without later turns runs the original seed 0 too. The first still accepts either backup of each group. |
| `snapshots_carry_inline_payloads` at the newest version | Done in this change: `attached_payloads_survive_the_loss_of_each_disk_in_turn`. |
| `test_search_reads_no_vector` | Done in this change. It also requires exactly 10 hits, each smaller than a vector, and no call of `get_search_fields`. |
| `paused_nodes_cause_no_stale_read` | Done. It excuses no stall, and [waits for the end of the cores](replaced-tests-paused-nodes.md) before each pause. It is [slightly weaker](#review-of-the-test-of-paused-nodes) than in 95fe88a6, and two scenarios check the difference. |
| `deterministic = []` | Done earlier; bugs.toml has entries again. |
| `interfaces bursts` | Left. From reading: the trim removes no check of the write modes, because each commit still checks its offset, and each read its last 100 records. No test repairs 400,000 records. |
| `slow_copy_replacement_starts_ttl_early`, `slow_export_neither_delays_nor_fails_...`, `restart_after_outage_stops_idle_shards`, the `fsfreeze` scripts | Left. They avoid QUORUM-84, ERASE-34, QUORUM-77 and DISK-15, which the known issues list. |
| The script of JS-47 | Done. It compares the exact list. |
| "a reset after a concurrent append" | Partly done. "two resets, each after a concurrent append" has the original calls and assertions. It passes on an object that the runner uses directly, and is an expected failure on any other: the second reset makes the calls of a compaction behind a queue that would delete that append. |
| The three upgrade scripts, that of BACKUP-37, the 41 session scripts, and the fsync shims | Left. |
| The tails of values in two erasure scripts, the combined `declare-lost` in `chaos`, compression in scenarios, and the log of an absent member | Left. |
| `unequal_nodes.rs`, the scenarios that depend on their seed, and the expected failure of QUORUM-36 | Not examined in this change. |

## Review of the test of paused nodes

A model that did not write 38b2b536 compared `paused_nodes_cause_no_stale_read` with its version in 95fe88a6, by reading. **It is as strict for stale reads and failed calls, and slightly weaker for availability.**
The pairs, the load, the checks of each call and the timeout are the same, and no stall is excused. The only difference is `wait_until_cores_end`. The former test could demand more than guarantees.md, so a wait is right.
But this one trusts the replicas' own reports for up to 120 s, and so hides two faults at which the former test could stall:

| Fault | Scenario in `core_quorum.rs` that now checks it |
|---|---|
| A core starts after less than two seconds, or the next pair cannot pause directly after a short pause. | `pause_of_under_two_seconds_lets_another_pair_pause_at_once` |
| A core ends long after its absent voters have caught up. | `core_ends_within_a_second_of_the_resumption_of_its_absent_voters` |

Both scenarios use simulated time, wait for no report between the two pauses, and check the history of their load. The first fails with a core delay of 0.5 s, and the second with a core that may end only every 10 s.
The test on real processes is unchanged.

## Judged weaker by model testers

| Test | Why |
|---|---|
| `Cluster::is_healthy` of the simulation | Closed: it requires the end of all moves again, except in scenarios that expect deferred ones. |
| The scenario of SPACE-24 | It accepted a momentary report of the damage. It now also requires that the report lasts for 150 s, unless the copy is replaced. No model tester has read that addition. |
| `erasure_ends_with_a_torn_segment_on_a_former_member` | It is new, and does not check the health afterwards. |
| `only_times_of_a_dispute_without_a_later_jump_are_found`, deleted | Closed: `conversion_rejects_a_time_of_another_epoch` asserts that a conversion returns nothing after a jump and after a restart. |

`scattered_group_is_repacked_and_returns_in_one_fetch` counted over two GETs once, at a load average of about 175, and then passed 16 of 16 runs. A second hedge is the likely cause, which is unproven. The test is unchanged.
