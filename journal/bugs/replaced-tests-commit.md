# Tests that the commit with attached payloads has replaced

Cluster version 6 proposes no inline payload. The simulation still does below that version, as the released builds do.

| Test | Change | Reason |
|---|---|---|
| `inline_commits::*`, and the planted bugs that use their scripts | They run at version 5. Three also run at version 6, and `attached_commits` has the counterparts of the others. `overwrite_during_stream` also waits 20 s. | They assert that payloads are rows. |
| `logs_retain_inline_bytes_only_for_an_absent_member_and_within_a_limit` | Deleted. `each_byte_is_written_once_on_three_nodes` asserts that no log has payload bytes. | The limit on the lag of a member is gone. |
| `group_that_is_deleted_during_its_write_back_is_erased` | Unchanged at version 5. At version 6 it asserts that the erasure waits, and then erases. | A pass now waits for the locations, which the test suspends. |
| `commit_with_stalled_logs` | It also stalls the write of attachments. | A stalled log no longer delays a small commit, so the TTL rightly began 8 s earlier. |
| The two tests of the one-round model | They check the new model. | The earlier one described designs that were not built. |
| `accepted_loss_of_an_archive_service_restores_earlier_backups`, the expected failure of BACKUP-54 | It writes turns after the first backup, tries up to eight seeds, and accepts the state of either backup. | The first backup now copies the payloads into a pack, which later backups reuse, so the bug no longer showed. It is still open. |
| `failed_invariant_in_a_query_fails_only_that_query` | Its value has 300 KiB. | The locations of a small value were applied while the bug was planted, which rightly halts the shard. |
| `slow_export_neither_delays_nor_fails_at_the_erasure_of_another_group` | It closes the open segments between the two groups. | Their inline payloads shared no segment. An export delays the erasure of a segment that it holds, as before for located payloads. |
| `erase_removes_text_from_compressed_index_blocks_and_backup_rows` | Before the deletion, segments may have the plain metadata. The check after the erasure is unchanged. | The record of an entry has the metadata of its commit. |
| `deposed_leader_does_not_revive_three_empty_voters` | It waits for the locations of the first turn too. | It wipes three disks, and assumed that both turns have the same holders, as after one write-back. Otherwise it can destroy all three copies. |
| The audit of attached copies | It excuses the copies of a machine whose index and log a fault has discarded, as for a wiped disk. | Seed 7400017: that node no longer knows its unlocated copies, and reclaims their segment. It is one of the two failures that the guarantee allows. |

## Independent review of the audit of attached copies (1493d7c9)

Accepted, from reading the diff. The old audit required more than P1, because guarantees.md counts a corrupt file as one of the two failures.

- The simulation injects `WipeMetadata` only through `claim_damage`, so it shares the budget of two with wipes and rollbacks.
- The excuse covers only the segment locations that this machine had listed before the fault. Its later copies, and all located copies, are still audited. A wiped disk is excused more broadly.
- The history check and the final reads are unchanged, so the loss of a payload still fails the seed.
