# A review of replaced tests

A model tester, which wrote none of the changes, compared each test with its predecessor by reading. It ran no Rust test.

## [Integration](replaced-tests-integration.md)

| Test | Verdict | Reason |
|---|---|---|
| `node_with_packet_loss_...`, `node_with_a_slow_link_...` | Unchanged | Only the detector changed. |
| `status_after_a_partial_address_change_...` | As strict | It permits several lines, but now rejects a command that also names a running node. |
| `seeds_keep_the_guarantees` | Weaker in coverage only | Each seed has the same assertions. A coverage point needs one seed of 60 instead of two. |
| `accepted_loss_of_an_archive_service_...` | Weaker | The passing test changed its seed after a failure. That failure is the listed BACKUP-54, so it is not hidden. |

## [Attached payloads](replaced-tests-commit.md)

| Test | Verdict | Reason |
|---|---|---|
| `inline_commits::*` | As strict at version 5 | `snapshots_carry_inline_payloads` has no counterpart that wipes all five nodes in turn. Health must now wait for the locations for that to be safe. |
| `logs_retain_inline_bytes_...` | Weaker | Its limit is gone. But it also asserted that the logs keep the entries of an absent member and drop them after its return, which the replacement does not. |
| `group_that_is_deleted_during_its_write_back_is_erased` | As strict for safety | The erasure of one group now waits for the locations of others, which the test asserts. `find_bytes` also searches attachments. |
| `commit_with_stalled_logs` | As strict | The same stall and the same assertions |
| `accepted_loss_of_an_archive_service_restores_earlier_backups` | As strict while it is an expected failure | It needs the same error. After the fix, it would accept the earlier state of a shard whose later backup is complete. |
| `failed_invariant_in_a_query_fails_only_that_query` | Slightly weaker | The assertions are equal, but it no longer reads a payload without locations. Its small commit to `other` can still be located under the planted bug. |
| `slow_export_neither_delays_nor_fails_at_the_erasure_of_another_group` | **Weaker** | It closes the segments with an internal call, so it avoids the case that failed. Two small groups that are written together share a segment, and then ERASE-34 applies. |

## The model of the commit in one round

| Test | Verdict | Reason |
|---|---|---|
| `commit_in_one_round_is_safe_and_converges` | **Weaker in part** | It adds splits, erasure, full disks, replacement and reads. It drops the rolled-back disk of P6, the single restart, moves, deposed leaders, and the property that no location names wrong bytes. No bound of the test has a power cut together with a loss. |
| `each_removed_one_round_rule_has_a_counterexample` | As strict | Each of the eight rules of deferred locations has a successor. The dropped rules belong to a design that was not built. |

`atomic-commit-index` and `entry-recovery` are removed under `restarts: 1`, but no test shows that the complete model is safe under that bound.

## Others

| Test | Verdict | Reason |
|---|---|---|
| `test_pop_does_not_flush_the_pops_of_a_compaction` | Stricter on the result, weaker on atomicity | It requires the refusal and the whole history. But a refusal before any pop did satisfy the old test. The new one accepts that the refused call has removed the newest item, which its caller never receives. |
| The checker's test of many concurrent calls (524514e0) | As strict on verdicts | It has 81 calls instead of 257, and the same three outcomes. |

## Later replacements

| Test | Verdict | Reason |
|---|---|---|
| `erase_removes_text_from_compressed_index_blocks_...` | As strict | Only its precondition permits segments. |
| `deposed_leader_does_not_revive_three_empty_voters` | As strict on the quorum | It no longer covers unlocated payloads, under three lost disks. |
| The audit of attached copies | Weaker, within the guarantee | Judged from its description: a corrupt index now also costs the unlocated copies of its node. |
| `restart_after_outage_stops_idle_shards` | **Weaker** | Judged from its description: QUORUM-77 was closed by changing the promise to eight seconds. |
| `idle_shard_fails_over_...`, `idle_nodes_fail_over_...` | As strict on the failover | Five rounds must still start idle. Two others may now be awake, so it detects needless wake-ups less well. |
| `node_that_has_run_in_a_copy_stops_in_the_original` | As strict | The audit skips only the foreign disk. |
| `classify_holders_decides_...` | Slightly weaker | The test now computes `running` itself, so it no longer covers that derivation. |
| `init_creates_cluster_from_separate_servers` | As strict | It still compares the cluster ID and the data. |
| [Those of compression](replaced-tests-compress.md) | As strict, by a sample | Sizes are equal. Two erasure scripts now have their marker only at the start of the value, so they would miss a remaining tail. Most scenarios run without the default of compression. |
