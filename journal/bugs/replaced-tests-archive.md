# Tests that the rules A1 and A2 contradict

| Old test | What it asserted | Rule | Replacement |
|---|---|---|---|
| `outdated_copy_of_the_archive_takes_no_pack_without_a_control_quorum` (expected failure) | A move succeeds without a control quorum, and an earlier copy is then refused. | A1 | The same name in `missing_markers.rs`: both moves are refused, the copy takes no pack, and a move succeeds later. |
| `outdated_copy_of_a_service_takes_no_pack_while_another_is_full` | Its first move succeeds while the other service refuses empty objects. | A1 | That move must fail. The other assertions stay, including the report of the outdated copy. |
| `data_path_works_while_the_control_group_is_down`, and `..._stops_right_after_the_start` (expected failure) | A move to the archive succeeds. | A1 | It is refused, keeps three copies, is reported, and succeeds once the quorum returns. The same seeds. |
| `restarted_nodes_upload_without_a_control_quorum` (ARCHIVE-14) | A peer confirms the claim. | A1 | `restarted_nodes_upload_once_the_control_quorum_returns` |
| `refused_backups_end_the_hold` (BACKUP-48), and `slow_refused_backups_end_the_hold` (expected failure) | Refused backups end the loss hold. | A2 | `refused_backups_name_the_hold_and_erasure_ends_it` |
| `only_an_archive_that_stays_full_ends_the_hold` | 150 s of refusals end it. | A2 | `archive_that_stays_full_keeps_the_hold`, which also restores the dropped writes afterwards |
| `brief_refusals_without_uploads_between_them_keep_the_hold` | Among other things, no capacity probe remains. | A2 | The same without that assertion; there are no probes. |
| `full_duration_restarts_after_a_pause_or_an_upload_of_the_refused_size` | The arithmetic of `get_full_duration` | A2 | None; the function is deleted. |
| `moved_cluster_takes_the_ownership_of_an_archive_that_refuses_empty_objects` (expected failure) | The command succeeds. | A2 | `take_ownership_is_refused_while_the_archive_refuses_empty_objects` |
| `damaged_duplicate_does_not_hide_the_pack_of_a_slow_preferred_service` | One of two orders of the services reads the pack. | None; it is stricter now. | `damaged_duplicate_does_not_hide_the_intact_pack_of_any_service` |
| `operations/full_archive_service_stops_sequence.py` (ARCHIVE-22) | Its set-up moves a group while one service refuses all objects. | A1 | That move must fail. The service gets space before the last move, so only the markers can refuse it. |
| `backup/restored_cluster_keeps_archive_full.py` (BACKUP-35), `backup/backup_retries_never_end_loss_hold.py` (BACKUP-48) | The move or the backup succeeds without an operator. | A2 | `status` names the hold, and it succeeds after `tiermem erase`. |

## Verdict of the independent tester

Each entry matches its diff, and A1 or A2 contradicts each old assertion that is gone. The commits of these rules weaken no unlisted test.

- The replacements are as strict or stricter: they assert the refusal, the kept data and the later success.
- `outdated_copy_of_the_archive_takes_no_pack_without_a_control_quorum` no longer shows that the copy is recognized, because every move
  fails without a quorum. It asserts what A1 promises instead: the copy takes no pack, and the group stays readable.
- `take_ownership_is_refused_while_the_archive_refuses_empty_objects` documents the refusal ARCHIVE-32; it is no fix.
