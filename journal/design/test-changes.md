# Review of fault tests that were changed after a failure

A fault test that was wrong must be replaced by one as strict, and checked by somebody who did not
write the change. This is that check. The evidence is the diff where one was committed, and otherwise
the journal and the current code.

| Change | Was the test wrong? | Was the replacement as strict? | Action |
|---|---|---|---|
| Space rule against age rule: one return from the archive is allowed | Yes. The policy returns groups below 50% utilization. | No. It allowed a return at any time and any utilization, and its 13.9 quiet days were below the longest residency of 16. | No return during the commits; a return requires a sample below 50%; 16.2 quiet days. |
| A removed replica is empty, not absent | Yes. A late message creates an empty replica, which vetoes with its tombstone. | Nearly. It checked only `applied_index`, and the same commit moved the check before the heal without saying so. | It must also be inactive and know no voters. After the heal, any state must be current. |
| One destroyed node and two restarts need `declare-lost` | Yes. Two active voters are no quorum, and the other form needs all members. | Yes. Only that combination gets an operator, without `accept_data_loss`, and the history is still checked. | None. |
| No crash at the release step of a compaction | Yes. A staged copy replaces the one on the same node or in the archive. | Yes, but only a comment said that the step does not exist. | `compaction_of_a_large_group_has_no_release_step` asserts it. The release steps of a repair moved to `replacement`, which reaches them. |
| Chaos: the pack damage retries `TIER_FULL` for 60 s | Yes. P5 allows the refusal, and space is reclaimed in the background. | Yes. One error kind is retried, for a bounded time, before any damage. | The fault also accepted a failed read after the demotion, which hid a real loss; see `pack-verification.md`. The demotion and the read must now succeed, for truncation too. |
| Chaos: the status of an unjoined node does not reset the `declare-lost` timer | Partly. The harness misread it, but `tiermem status` gave operators the same useless answer. | Yes. `declare-lost` still needs a member's status that lacks a quorum and advises it. | The client now prefers a member's answer. |
| Chaos: the operator's client is created again after a replacement | Yes. Every endpoint that it knew had been destroyed. | Yes. The clients of the traffic are kept, so discovery is still tested. | None. |
| Restart model: leader completeness counts from the first commit of an entry | Yes. Committing a committed entry again in an older term promises nothing new. | Yes, for all that a client can see. A leader that lacks the entry still fails the model if it commits (one committed log) or confirms a read (no stale read). Each removed rule keeps its counterexample. | None. |
| The 80 MB value is stored by `put FILE` | Yes. A source that can be read only once may fail beyond the replay limit. | No. `Put::from_reader` without an outer retry lost its only large test on real nodes. | The test also stores 66 MB that way, within the limit. |
| The status names `declare-lost` for each node | Yes. The status has one problem for each node. | No. The test then ran a combined command that the status does not advise. | It runs the two advised commands in turn. |

## A wrong guess of the review

The first stricter check of the removed replicas required them to stay empty after the heal, and
failed. The partition outlasts `failure_timeout`, so two voters are marked down, and the removed nodes
replace them from a snapshot. That is correct, and it is why the emptiness is checked before the heal.
The check now requires that such a replica has at least the index that the leader had before the heal.

## A failure during the review

`engine_log_matches_memory_log_across_purges` failed in two ways, both races with a purge. The test is
unchanged, and the log store was fixed; see `index-and-log.md`.

## Second review: the changes since commit 71f0f4d

The reader wrote none of these changes. The review covers each modified test, checker and nemesis in
the diff, and the tests that were added and then changed within it.

| Change | Was the test wrong? | Was the replacement as strict? | Action |
|---|---|---|---|
| `corrupt_pack_is_repaired_from_the_local_copy`: the slow disk takes 3 s, not 1 s | Yes. The delay only makes a read try the pack, which now starts after 2 s. | Yes. The read must succeed, and only it can find the damage. | None. |
| `deposed_leader_does_not_revive_three_empty_voters`: the new leader keeps its disk | Yes. Three of four machines hold the second turn, and the script wiped three fixed ones. That hits all copies in one run of four, and 2 of 8 seeds failed. It was no loss by the product. | No. The case in which the new leader is among the wiped machines was gone. | Both cases run. The script asserts three holders, and keeps one of them. 17 seeds pass. |
| DRAM residency: the cases count promotions, not moves | Yes. The parameter changed. | Yes, and the budget is 11 promotions instead of 12. The expiry after a day moved to `entries_count_for_at_least_a_day`. | None. |
| `move_finishes_under_continuous_writer`: states are not caught up | Yes. `docs/reference/placement.md` states the new rule. | Yes. Blobs keep the exact old count, and states have an exact one. | None. |
| Packs: payloads of a dense read need not be `is_unique` | Yes. Readers now share a completed GET. | Yes. A sparse read must still be unique, and the DRAM tier copies what it keeps. | None. |
| `batches_stay_atomic_across_automatic_flushes`: each batch adds a row | Yes. Overwrites no longer fill the buffer, so the loop would not end. | Yes. It still waits for a table on disk, with the same assertions. | None. |
| Four shard tests with new row counts | Yes. Results share a row for each 16 ms, and a trace has its tail in its own row. | Yes. The limits fell, from 15 to 14 and from 23 to 15. The 1,500 expired requests have a row each, and still need two steps. | None. |
| `revocation_ends_open_streams_and_survives_a_power_cut`: the upload may have ended before `resume` | Yes. It assumed an order of the first parts and the revocation. | Yes. The upload must fail with "revoked" and leave no object. The download is always revoked in the middle. | None. |
| `damaged_cold_pack_is_reported_until_it_is_restored`: 200 s instead of 120 s, and the requests of the scrub are subtracted | Yes. Retries now back off, and the scrub reads the new pack. | Yes. It gained a limit on retries and a check of the salvage. A listing is subtracted but is no GET, which hides at most one request. | None. |
| The mock of the client serves the pipeline | No change of a test. | Yes for commits, which meet the same scripted faults. Its reads always decline the pipeline, so only real clusters test those. | `python/checks` now sends them under faults. |
| The pacer's tests set `scheduler.rate` to 16 MiB | Yes. That was the fixed minimum, and is now a setting. | Yes. The ranges are unchanged, and two new tests cover 200 MiB/s. | None. |
| `periodic_group_crosses_at_most_twice_a_day`: a period of four minutes under pressure, not six | Partly. Admission refuses the promotion, so the lower limit of four moves was wrong. The upper limit was not. | No. Nothing tested the refused period any more. | Six minutes is back, and must give exactly one move. |
| `heal()` of the simulation disarms a pending fsync fault | Yes. A fault that fires after the recovery stops a node that nobody restarts. | Yes. The fault fires at the next sync until the heal, and `failed_fsync_stops_the_node` requires the stop. | None. |
| `erase_removes_all_markers_and_keeps_other_data`: the search must find the markers before the deletion, not after it | Yes. Nothing promises that they stay. | Yes. It is the control of the search, and the final checks are unchanged. | None. |
| Elasticity counts all archive traffic with no DRAM; the scrub test deletes a pack under a running archive; the recall benchmark limits the GETs of all accesses | | Stricter. | None. |
| Both nemeses have new faults, and health covers the shards that splits create | | Yes. No fault, audit or history check was removed. A seed now gives another run. | None. |

## Second reader of commit 9b03da6

The reader wrote neither the weakened tests nor their restoration, and compared each with its text before the change.

| Test | Verdict |
|---|---|
| `deposed_leader_does_not_revive_three_empty_voters` | As strict, and it covers more: the original wiped three fixed followers, and now the new leader is wiped in one case and kept in the other. Every assertion and duration is unchanged. The second turn moved to group 1 while the old leader is asked for group 0, which loses nothing, because any answer fails the test. With `may_offer_snapshot` changed to always offer, both cases fail. |
| `periodic_group_crosses_at_most_twice_a_day` | As strict in what it is for. All four original cases are back, with the limit of two moves a day, and the total gained an upper limit. One assertion differs: six minutes under pressure needed at least four moves, and now exactly one. That minimum only proved that the case oscillates at all, and the case of four minutes proves it now. |

## Third review: commits 729cd0c to f20d083

The reader wrote none of these changes, and read every hunk that removes a line from a test, a test
module, a checker or a nemesis. No fault test became weaker. Most hunks rename or share a helper.

| Change | Was the test wrong? | Was the replacement as strict? |
|---|---|---|
| "group TTL removed" expects 3000, not 1500 | Yes. It asserted that a group whose exemption ends can be overdue at once. `docs/reference/placement.md` states the new rule. | Yes. The time is exact, and a second removal must not change it. |
| `erase a/b/c` no longer must fail | Yes. Objects can be erased now. | Stricter. A new test searches all files for a deleted object, range and trace, and an absent object must warn. |
| `group_is_erased_from_an_upload_that_began_before_its_split` | Yes. It had been changed to hold the leader in place, which hid the late PUT. | Stricter. The leader may move, a PUT of 100 s was added, and the search repeats after the PUT. Two new tests force a crash and a retry. |
| `SimulatedArchive::list_objects` omits empty objects | Yes. Tombstones stay for ever. | Yes for erasure, since an empty object has no bytes. No scenario now notices surplus tombstones. |
| The pacer: 33 and 66 writes, not 99 and 200 | No, but its constant tripled. It is no fault test. | Yes. 33 writes are 990 us, the last count without a wait, as 99 was. |
| `large_shard_splits_until_each_part_is_within_the_limit`: 40 to 100 groups, not four times 90 | Yes. A split may now miss the middle by a tenth. | For the limit and the listing, yes, and the sum must be 360. It no longer bounds the shards at four: nine would pass. It injects no fault. |
| `large_file_shrinks_in_paced_steps_and_counts_as_used`: the used bytes may exceed the files by one step | Yes. The sample can fall between a truncation and its sync. | Yes. Too few bytes still fail, and the checks after the crash are unchanged. |
| `client_without_the_right_ca_reaches_no_node`: 60 s for a foreign CA | Yes. That call now fails without waiting for the timeout. | Stricter. It demands the exact cause. |
| Two cases of `choose_state` are gone | Their inputs were removed; every caller had passed true. | Space relief has its own tests. |
| `shard list` shows "after a", not "at user-1" and "after user-2/a" | Yes. Boundaries have no namespace names. | Yes. A new test searches all files for the name. |
| The tests of a stalled export and of tombstones | They moved, to `data/relay.rs` and to the bundled archive. | Yes. |
| Every seed and scenario waits until all replicas are active; idle failover also runs on 12 nodes | | Stricter. |

## Fourth review: commits f20d083 to 7e6097b

The reader wrote none of these changes, and read the diffs without running the tests. No fault test became weaker. The first three rows
precede f20d083, and are a second reading.

| Change | Was the test wrong? | Was the replacement as strict? |
|---|---|---|
| The idle failover picks its follower by membership, and prefers one outside the control group | No. On 12 nodes, a machine need not have a replica. | Stricter. The five-node case remains, with the same idle time, the same proof that the shard was idle, and the same 900 ms. |
| Every seed and scenario ends with `wait_until_rejoined` | No. It is an added check. | Stricter. It follows the unchanged wait for health, so it gives that wait no more time. Clients get up to one more timeout before their final checks. |
| `large_file_shrinks_in_paced_steps_and_counts_as_used` allows one step in flight | Yes. Bytes count as used until their truncation is durable. | Yes. The excess must be exactly 0 or 2 MiB, a deficit fails, and both later checks still require 0. |
| The client's failover tests | None changed. One was added, which requires exactly 200 calls through a throttled connection. | Yes. Their proxy now closes both directions when one ends, instead of passing a half-close on. Cuts and freezes still take precedence over the relay. |
| The selection of compactions has a payload count | No. The input is new. | Yes. The four cases keep their results, and two were added. |
| The fixture of format 3 replaces that of format 2 | No. Format 2 was never released. | Yes. The same function verifies it. |
| `split_by_size_keeps_order_and_limit` | It moved. | It is identical. |
| New tests of the client's window, the limit on archive requests, a failed open in the archive, and a request ID from the future | | Stricter. The failed open is that of an absent directory; no test exhausts the file descriptors. |

## Fifth review: commits 0840034 to 62a573b

The reader wrote none of these changes, and read every hunk that removes a line from a test, the short
insertions into existing tests, and all changes to the existing files of the simulation.

| Change | Was the test wrong? | Was the replacement as strict? | Action |
|---|---|---|---|
| `lone_conditional_writer_never_conflicts_during_migrations` joins its moves before it counts them | Yes. Moves were still being retried after the last power cut. | No. A move that the writer starves ends once the writer stops, and then counted. | The writer continues for up to 100 commits, and only moves that end beside it count. 17 seeds pass. |
| `problems_count_members_and_shards` is removed with the dashboard's own rules | Its function is gone. | No. The status tests cover unreachable voters and missing leaders, but no node without replicas. A down node that had been replaced caused no problem and no warning. | It gets the warning `node_down`; `replaced_node_is_reported_until_it_is_declared_lost`. |
| `pack_whose_upload_completes_after_the_sweep_is_collected` sets `scrub.metadata_interval` to 10 minutes | The product changed: it lists the archive only in the scrub. | Its assertions are unchanged, but under defaults such a pack now stays for up to a day, not 700 s. That needs a service that applies an answered PUT again; unanswered ones have tombstones and their own test. | None. |
| `stored_bytes_are_limited_across_shards_and_deletes_always_work` adds names and metadata | Yes. Quotas count them. | Yes. The sums are computed by hand, and every refusal is unchanged. The last sum is one empty group instead of 0. | None. |
| `tokens_work_while_the_control_group_is_down`: a quota of 1,000 bytes, not 100 | Yes. Its one put now counts about 200. | Yes. It never expected a refusal by the quota. | None. |
| `SimulatedClient` takes issue times from the nodes | Yes. The true time hid the rising request floor. | Yes. It adopts only confirmed times, and reads them without the network, so a client that first meets an unconfirmed node is not simulated. | None. |
| The shard model ignores `SetTtlStart` | No test changed. | Yes. The model has no TTLs, and ignores `RestartTtl` too. | None. |
| The auditor excuses the packs of some boots; `list_objects` omits claims | No test changed. | Yes. Only the auditor of a copy excuses packs, and only those of its original. | None. |
| `shed_commits_have_no_effect_and_spare_another_tenant` creates its tenant; the directory test refuses formats 2 and 5; handshakes have version ranges; two dashboard texts; the format 3 generator became that of format 4 | The interfaces changed. | Yes. The format 3 fixture is still verified. | None. |
| The nemesis has slow links, cloned clusters and larger clock errors | | Stricter. A seed now gives another run. | None. |

## Sixth review: commits a09fcfd to 68980c6, and b1d09a3

The reader wrote none of these changes. Only the first test was run, in its old form; the other verdicts rest on the diffs.

| Change | Was the test wrong? | Was the replacement as strict? |
|---|---|---|
| `join_and_drain_move_only_the_necessary_bytes` bounds the join by the fresh bytes | Yes. Warm copies now follow a leadership later. With seed offsets 0 to 6, the join moved 20,000 to 30,500 bytes, and two runs failed the old lower bound. | The lower bound is looser, 19,200 instead of 22,400 bytes, and the upper one tighter, 38,400 instead of 44,800. Both remain the same fractions of what can move, and the exact equalities are unchanged. `warm_copies_follow_the_leaderships_of_a_joined_node` covers the rest. The margin at 20,000 is 4%, so another seed may fail. |
| `replica_that_a_stale_message_created_is_dropped` and `replace_by_drain` call `count_replicas` | The product changed: the status of a drained node omits empty replicas with a tombstone. | Yes. They count all open replicas, as before, with the same timeouts. |
| `replica_is_removed_after_all_its_peers_were_replaced` keeps its final check of the status | No. | Slightly weaker, through the same product change. A replica with data still fails it, but an empty one with a tombstone that stays open no longer does. It should call `count_replicas`. |
| `has_diverged_returns_expected_decision` replaces `copy_diverges_only_from_later_positions_of_its_original` | Yes. Its interface is gone, and its last assertion required a defect: that `take-ownership` disables the check. | For the decision, nearly: it has 11 cases, but none in which an older node accepts a newer one. It also bypasses `ArchiveOwnership::apply`, so no unit test checks that `ReplaceClaim` counts a claim. Four new scenarios cover the commands, and one of them that acceptance. |
| `shed_commits_have_no_effect_and_spare_another_tenant` creates its second tenant | Yes. A commit of an unknown tenant is now refused. | Yes. The burst of 2,000 commits and all assertions are unchanged. |
| The consensus scripts have `drop_appends`; the fixture of format 4 is regenerated | No. Format 4 is unreleased. | Yes. The fault is off by default, no existing script changed, and the fixture of format 3 is the released one. |

## Still open

Space relief counts garbage that is about to be collected, so after a burst it demotes more than it
must, and some groups return once (14 of 64 in `planted-bugs.md`). The test bounds that, but the
product does not avoid it.

## The retry in the fixture of format 4

`verify_retry` sent other content under a stored request ID and expected the first result. That is the fault that request
digests fix, so it failed once the fixture had digests. For format 4 it now expects the error, and then sends the true retry. Format 3
is checked as before. The generator also set TTLs of one and 30 days under a stopped aging clock. TTLs now pass in real time,
so that fixture would have failed a day later.

A second reader, who wrote neither change, finds both right. The retry is stricter: it needs the refusal and then the first
version. A fixture without a stored request cannot pass silently, because a digest would refuse the other content. The TTLs
are still compared exactly, and differ from each other. Format 3 keeps its short TTLs, which count from the upgrade.

## The lower bound of the join

`join_and_drain_move_only_the_necessary_bytes` still failed at seed offset 15: it moved 38,500 bytes against an upper
bound of 38,400. The test was wrong. Three of five replicas hold a payload, so the bytes on the replica that leaves depend
on the seed; twelve offsets gave 19,500 to 38,500. The test now requires exactly ten new replicas, and exactly the bytes whose holder
has left its shard. The same twelve offsets pass.

## The checks of backups

`manifest_of_format_version_1_decodes` marked a backup object with bit 31 of its ordinal, as a draft of the format did.
Its bytes now have bit 30, which is what every backup has.

The check of a restore took each restored group for a read of the source. A TTL below one second correctly ends in the
restored cluster, so an absent group is now accepted if such a TTL, or a deletion without a known outcome, precedes the
loss. `list_stored_packs` of the scenarios leaves out backup objects; the search for erased bytes includes them.

## Seventh review: commits b42c621 to 82f9740

The reader wrote none of these changes, and ran none of these tests. The verdicts rest on the diffs.

| Change | Was the test wrong? | Was the replacement as strict? |
|---|---|---|
| `join_and_drain_move_only_the_necessary_bytes`, as above | Yes. Its range depended on the seed. | Stricter. Two equalities replace a range: the count of replicas bounds what may move, and every displaced byte moves once. |
| `scrub_replaces_a_truncated_segment` turns inline commits off | The product changed: the segment that it truncates did not exist yet. | Yes. Its fault and assertions are unchanged. It does not cover a segment of a write-back. |
| `ClusterOptions::new` turns inline commits off, and has a restart hold of 5 s | No. Scripts aim faults at the holders of a commit, and wait 35 s for deletions. | Yes, but **most scripted scenarios no longer run the default commit path**. That path has `inline_commits`, one more crash in the step tests, an erasure, `space_pressure` and four of five random seeds. |
| `concurrent_scans_neither_displace_groups_nor_force_a_third_move` stops writing at a wait of 100 ms, not at `TIER_FULL` | The product changed: a commit waits for relief. | Slightly weaker. Any slow commit ends a round, so it does not prove that each round filled the tier. The exact move count still needs one relief. |
| `relief_takes_coldest_first_and_aging_does_not_undo_it` expects ten early uploads, not three | The product changed, as `docs/reference/placement.md` states. | Yes. All states are still exact, and the order of eviction is unchanged. Its helper now repeats the driver's choice of the step. |
| `skewed_bytes_and_load_are_balanced_after_the_interval` starts from a maximum of 68, not 84 | The product changed: wider copysets. | The final bounds are unchanged, from a somewhat easier start. |
| `restarted_node_deletes_its_segments_without_unrelated_shards` has 40 nodes, not 16 | The same; with 16, no shard was unrelated. | Yes. |
| `shed_commits_have_no_effect_and_spare_another_tenant` sends 9,000 commits, not 2,000 | The product changed: calls queue first. | Yes. It still needs a shed commit and the exact length. |
| `shared_pack_is_compacted_only_after_it_has_garbage` turns backups off; `list_stored_packs` omits backups | The product changed: a backup pins packs. | Yes, for packs. These tests do not notice a leaked backup. |
| `pack_whose_upload_completes_after_the_sweep_is_collected` | No. | Stricter: default settings, and 30 s instead of 700 s. |
| The two tests of `LoadLimiter` are removed with it | Its interface is gone. | Yes. Tests of the admission crate assert the same half share and hard limits. |
| `advance_time` allows two further passes; the random shard test allows a larger size; the auditor skips inline payloads | New features. | Yes. The first needs a group with parts, the second a trimmed trace and pending garbage, and `check_inline_payloads` covers the third. |
| `slow_archive_gets_a_bounded_number_of_requests`, the export version, the idle intervals, port reservations, renamed interfaces | The interfaces changed. | Yes. The archive limits are still 128 and 64. |
| The check of a restore accepts an absent group after a short TTL; `manifest_of_format_version_1_decodes` | Yes, both, as above. | The first is weaker than necessary: any earlier deletion with an unknown outcome excuses an absent group, even if it was written again later. Other groups are checked as before. |
| `cost_stays_near_ideal_under_steady_churn` turns backups off | Yes. Its clock made an hour of retention 75 days of churn. | Yes. Its bounds are unchanged, and omit the cost of backups. |
| Two new tests of the throttle of small calls are removed with it; `rejections_have_their_reason_and_leak_nothing` admits a late call on an idle node | The product changed. | The second is stricter: it also needs the rejection on a busy node. The bound on a quiet tenant's latency beside small calls has no replacement in that file. |

## Eighth review: commits 6cfd020 to e61e3b0, and selected earlier changes

The reader wrote none of these changes, and ran none of these tests. The verdicts rest on the diffs.

| Change | Was the test wrong? | Was the replacement as strict? |
|---|---|---|
| `lifetime_demotes_unread_objects_of_active_groups_and_keeps_the_others` needs 80% of the ideal cold share, not a share of 0.3 | Yes. One random seed had an ideal of 0.298. | Stricter for an ideal above 0.375, such as the usual half, and looser below. The ideal must exceed 0.1, so the check cannot be vacuous, and the cost limit is unchanged. |
| Its `recent_read_gets` is the minimum of eight passes, not of two, and at first of one | Partly. The counter includes background GETs, but nothing shows that the observed ones were such. | **Weaker.** An object that stays cold still fails. One that returns to NVMe within seven passes does not, nor does an occasional fallback to the archive. A counter of the GETs of client reads would allow one pass. |
| The GET count of `recall` and `lifetime` excludes HEAD requests | Yes. The checks of deleted packs counted as reads of a group. | Yes for GETs: `send_head` increments both counters under one lock, and the limits are unchanged. A HEAD that a read itself sent would go unnoticed. |
| `idle_node_wakes_rarely_until_a_demand` expects 4 s, not 3 s | The product changed: idle loops wake less often. | Yes. The time is exact, the new constant is also 20 ticks, and the checks after a demand are unchanged. |
| `lowest_priority_is_not_starved` | It has not changed since b42c621. | It is identical. |
| `busy_tenant_is_throttled_only_beside_a_quiet_one` and two tests of the queue are removed, which makes three | No. The throttle is gone. | **No.** The bound of three times the undisturbed latency went with the feature. The README states that limit. |

A second reading confirms the verdicts of the seventh review on `cost_stays_near_ideal_under_steady_churn`,
`shared_pack_is_compacted_only_after_it_has_garbage`, `restarted_node_deletes_its_segments_without_unrelated_shards`,
`skewed_bytes_and_load_are_balanced_after_the_interval`, `manifest_of_format_version_1_decodes` and
`rejections_have_their_reason_and_leak_nothing`. The first two keep their assertions, but no longer run the default, which has backups.

## The set-up of the test of joining nodes

`joined_nodes_take_replicas_leaders_and_payloads_under_load` once timed out with `nvme_bytes = 0` on a new node. It exceeded 25 s in 2 of
32 further runs, and in 2 of 50 with the logic of 86a5a7f. Its set-up wrote all payloads within one rotation of the holders, so the
members that the new node replaced sometimes had no copy to pass on. The set-up now spreads further commits over a second, and 90 of 90
runs pass. The conditions and the timeout are unchanged.

`test_introductory_example` failed if the gRPC example of the manual had used its group on the same cluster. It now deletes that
namespace first.

## Strictness restored after the review of 86a5a7f

No stricter test found a bug in the product.

| Test | Change |
|---|---|
| All scenarios | Inline commits are on. `run_script` and `run_with_spares` run each script on both commit paths. Scripts with their own options, and those that expect an error, now run only the inline one; the step tests of crashes keep their mix. |
| `commit_that_waits_for_space_holds_no_slot`, `commit_whose_copies_were_collected_…`, `release_by_the_parent_does_not_cover_the_child`, `holder_without_a_replica_…`, `script_catches_two_copies` | They aim at the holders during a commit, and keep inline commits off. |
| Eleven scripts that select holders, damage a segment or wait for a fetch | They first wait for the write-back, which takes no time without inline commits. |
| All scenarios | Each ends with `list_leaked_objects`: within 90 s, the archive has no backup object that no backup retains, no claim but the current one, and no tombstone of an upload that was never fenced. It skips a cluster that shares its archive with a copy. |
| `shared_pack_is_compacted_only_after_it_has_garbage` | Backups are on. The old pack must stay for 50 s of a retention of 60 s, and be gone 40 s later. |
| `fresh_copies_are_replaced_before_warm_ones`, `cost_stays_near_ideal_under_steady_churn` | Backups are on, in the second with durations on its aging clock. Its mean cost ratio is 1.10. |
| `lifetime_demotes_…` | Backups are on, with scaled durations. It needs 90% of the ideal cold share, a `cost_ratio` of at most 1.15, and no GET in one pass. Six of six runs passed. |
| `lifetime_…` and `recall_…` | They use the new counter `urgent_get_requests`, which has the GETs of reads, promotions and moves, and none of the scrub or of compaction. A read sends no HEAD. |
| `scrub_replaces_a_truncated_segment` | It truncates the segment of a write-back. |
| `concurrent_scans_neither_displace_groups_…` | At the slow commit of each round, three nodes must be 95% full. |
| `has_diverged_returns_expected_decision` | An older node accepts a newer one in two cases, and the claim is counted through `ReplaceClaim`. |
| `full_tier_refuses_a_commit_of_only_names` | It deletes one group again, not all. The tier must then take 60,000 bytes within 2 s, and the final commit 10 s later. The first version needed only that final commit of 1,500 bytes, but after 0.6 s, which raced with the compaction: that takes 0.7 to 1 s. |

These tests could fail now and then:

| Test | Cause | Change |
|---|---|---|
| `lone_conditional_writer_never_conflicts_during_migrations`, at 15 of 24 offsets with inline commits | The simulated client repeats a call after 0.5 s, and the earlier attempt keeps running, so the moves queued behind their own duplicates. The real client has no such timeout. | Its moves have no attempt timeout. The assertions are unchanged, and 24 offsets pass. |
| `data_path_works_while_the_control_group_is_down`, 5 of 24 | It stopped the control group right after `init`, before each boot had its claim confirmed. The manual says that such uploads wait. | It starts 3 s later; 24 offsets pass. |
| `holder_without_a_replica_…`, 4 of 24 | A heartbeat created the replica before the write arrived. | It repeats that set-up, never its assertion; 24 offsets pass. |
| `warm_files_fill_nodes_in_proportion_to_their_capacity`, 10 of 12 | It bounded the spread by 10 points, but the rule bounds only the excess of a node, and in usable capacity. A large node with few leaderships was up to 11 points below the total. | It bounds the excess by 7 points, and **no longer has a lower bound**. Its last 80 files come every 2 s, because the fresh copies of a fast writer raise the total: the excess then reached 8.7 points, and now 5.1 in 40 seeds. Without the rule, 13 of 16 seeds fail, so it runs three. A tolerance of 2 points in the product still failed the old test at 4 of 12. |
| `pack_scrub_keeps_its_budget_…`, 7 of 24 | It counted the read-back of uploads. | It measures the 100 s after the uploads, with the same rate and slack; 24 offsets pass. |
| `warm_copies_on_a_slow_node_…` | Not reproduced at 72 offsets. | None |
| `oscillation_…`, `recall_…`, `shard_matches_the_model`, `listings_follow_objects` | Random seeds | Fixed seeds. The first still needs moves within 36 s of wall time; it passed at a load average of over 100. |
| `test_ttl_counts_from_the_latest_commit…` | A stall could end the TTL before the second commit. | It measures that time, and then repeats its set-up with a longer TTL. |
| `idle_group_sinks_…` | None: the residency keeps the group on NVMe. It passed with a pause of 15 s before that check. | None |
| The four tests of `chaos.rs` | Not reproduced in one run on a busy machine. | None |

## Review of the changes since 57d4f0c

A model that wrote none of them read each change to an existing test, script or simulation check up to cb4a4e1. Where the rows
below differ from the section above, they describe the current test.

These replacements were weaker:

| Test | Was the old one wrong? | Action |
|---|---|---|
| `warm_files_fill_nodes_…` | No. The manual says that nodes get copies in proportion to their capacity, and two of one size ended at 38% and 52%. The spread exceeded 10 points at 9 of 12 seeds. | This is PLACEMENT-12, which is open: no rule prefers a holder below its share. `utilizations_of_unequal_nodes_differ_by_at_most_ten_points` has the old workload and bound, as an expected failure. The passing test has the old workload again, and bounds the excess by 7 points and the spread by 16. |
| `data_path_works_while_the_control_group_is_down` | No. Without its new pause, a move to the archive times out at 4 of 12 seeds, although no node has restarted. | This is ARCHIVE-17, the open remainder of ARCHIVE-14. `data_path_works_if_the_control_group_stops_right_after_the_start` has the old timing, as an expected failure. |
| Scenarios with their own options, and those that expect an error | No. They had exchanged the commit path without inline payloads for the inline one. | `run_script_with_options` runs both, and an expected error is required on each. All pass. A test that already selected its path calls `run_script_once`. |
| `lone_conditional_writer_…` | Yes. The real client does not repeat a call while its route is valid, so it queues no duplicate moves. | Without them, 15 of 20 moves was an easier limit. It now needs all 20, and passes on both paths at 12 offsets. |
| `*_whose_packs_were_deleted_reports_a_problem_from_its_start` (COPY-9) | Yes. `status` is also unhealthy without a leader, or while the leader has pending repairs. | The exemption accepted the pending repairs of any replica, and now only those of the leader. Nine offsets pass. The assertion of the expected failure of COPY-9 is unchanged. |
| `outdated_archive_directory_is_accepted.py` | No. | Only `KEEP_CLAIM=1` has the pause of 12 s, so the default is the script of the report again. Both pass. A younger copy is ARCHIVE-15, which has its expected failure. |
| `SimulatedArchive::list_objects` | Yes, it would have counted the markers as packs. | It listed only `*.pack`, so the search for erased data skipped any other object. It now leaves out only claims, markers and tombstones. |
| The faults of `disk-full` in `python/checks` | They were unchanged, but the reserve of the Raft log absorbed them. | Their ballast also takes that reserve; the new `fill_all_but_log_reserves` leaves it. A log was blocked in 6 of 6 faults of the first kind, and in 0 of 2 of the second. The 81,244 calls had no violation. |

These are accepted. Unless a row names a run, the verdict comes from reading:

| Test | Reason |
|---|---|
| `sum_terms` in `slow_nodes.rs` | The old sum also rose when a replica learned of an earlier election. Each new election still raises the highest term of its shard. |
| `full_tier_refuses_a_commit_of_only_names`, `lifetime_…`, `concurrent_scans_…`, `shared_pack_…`, `find_marker`, `has_diverged_…`, `activation_waits_…`, `test_retry_may_list_…`, `list_leaked_objects` | They require more than before. |
| `fresh_copies_…`, `cost_stays_near_ideal_…`, `scrub_replaces_a_truncated_segment` | They keep their assertions, with backups or inline commits switched on. |
| `client_follows_its_seed_…`, `fingerprint_changes_only_with_thresholds`, `test_rollback_keeps_a_concurrent_item`, the former expected failure of COPY-8 | They asserted what a fix has changed, and now assert the correct result. |
| `holder_without_a_replica_…`, `test_ttl_counts_…`, the waits for the write-back | They repeat or extend only their set-up. |
| `run_drill` | It repeats `take_archive_ownership` for 5 s in its set-up. The real client also repeats that call. |
| `pack_scrub_keeps_its_budget_…`, `count_gets`, `count_archive_objects` | The old ones counted requests or objects that their limits do not cover. |
| `cluster_refuses_commits_while_all_disks_are_full_…` and the other callers of `run_payloads_first_script` | They keep their old commit path. The inline one of the first is the expected failure of SPACE-7. |
| `shard_matches_the_model`, `listings_follow_objects` | Both also passed at 20 values of `PROPTEST_RNG_SEED`, which overrides their fixed seed. |
| `oscillation_…`, `recall_…` | Their assertions are unchanged. With a fixed seed, they no longer try a new workload in each run. |
| `latency_target_ignores_measured_archive.py` | Its report allowed a wait for the adoption, which the manual documents. |
| The four scripts with `_log_reserve.py` | Without that step they would no longer reach a blocked log. |

## Scenarios that depend on their seed

These pass at their own seed, but failed at others (`TIERMEM_SEED_OFFSET`), so a change of timing can make them fail.

| Scenario | Failing offsets |
|---|---|
| `cluster_refuses_commits_while_all_disks_are_full_and_then_resumes` (SPACE-7) | 17 of 21 |
| `node_with_a_slow_link_is_evicted_and_returns` | 6 of 21 |
| `idle_nodes_fail_over_within_a_second_of_the_first_request` and `idle_shard_fails_over_…` | 1 of 24 each. The votes were split: all four survivors had the next term and no leader. Two election timeouts can exceed the 900 ms, and the promise is "usually". Only the error message has changed. |
| `node_with_packet_loss_is_evicted_and_returns` | 6 of 48 without the fix of STATUS-7, and the same four of the first 24 with it. At offset 8, each leadership moved once, but later than the 5 s that the test allows. |
| `copy_whose_packs_were_deleted_reports_a_problem_from_its_start` | 1 of 24. One node finished its check after 22 s instead of 20. |

## Random cancellations of a compaction

With the withdrawal of the write buffer, `test_random_cancellations_keep_the_history_and_concurrent_items` accepted concurrent items at any
index. A model tester found the old assertion wrong and the new one too weak. The test now has the check that this tester proposed, which
passed 1,500 seeds: the summary exactly if the compaction returned, at an index within the real-time order of the appends.

## Review of 6dfcd280 and 4faee8e7

A model tester who wrote none of these changes read them, and ran none.

| Change | Was the test wrong? | Was the replacement as strict? |
|---|---|---|
| The final leak check lowers `backup.retention` during a loss hold | Yes. Its 90 s contradict the hold. | Nearly. A stuck hold still fails, but the lower retention also removes map backups, which could hide a leaked one. |
| `deletion_fails_while_a_version_cannot_be_deleted` expects no delete marker | Yes. That marker caused ERASE-15. | Stricter overall. It no longer covers the removal of an existing marker. |
| The unit tests of `pack/sequence.rs` use the step of the owner | The product changed. | Yes, with more cases. |

## The users' case `archive_refused_puts_leave_tombstones`

It expects no empty object in the bucket after a minute of refused PUTs, and now exits with 1. A run that printed the keys had one empty
object, the marker `sequence/WRITER/00000000000000000001-0`, and no empty pack. Markers are empty so that a full archive accepts them, so
the check must leave them out. `refused_upload_needs_no_tombstone_and_names_its_cause` tests the original bug.
A model tester confirmed this: without the keys below `sequence/`, the case passes, and still fails with status 500, which needs tombstones.

## `Service::stop` in the tests of the archive service

One restart failed with `DirectoryLocked`. The probable cause is the child process of another test, which shares the lock between its `fork` and `exec`;
that was not reproduced. `stop` now waits until the lock is released, and fails if it never is. Nobody else has reviewed this change.
