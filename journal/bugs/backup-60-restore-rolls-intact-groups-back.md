# BACKUP-60: `restore --accept-data-loss` rolls intact groups back

A model tester found it in the unreleased fix of BACKUP-54. After the loss of one pack, the restore silently took an earlier backup of the shard. Deleted objects and groups returned, and a group got its removed TTL back and expired.

**Cause.** The fix took the highest version of the payload rows as the latest change of a group. Deletions, trims, empty values and TTL changes leave no such row. It also dropped the intact later objects of the group with the lost payload.

**Fix.** That fix is reverted, so a restore keeps a backup that only lacks payloads, as 95fe88a6 does.

**Test.** The scenario `accepted_loss_of_a_pack_rolls_no_intact_group_back`. It replaces `accepted_loss_restores_a_complete_backup_unless_an_intact_group_has_changed`, which required the earlier backup.

**Cost.** BACKUP-54 is open again.

**Stricter tests.** The script of BACKUP-59 now compares sets, and permits only the values with three copies in the segments of the lost nodes. Requiring every value that a survivor has failed in 2 of 6 runs: a few values are in five segments, and the shard reads only its three recorded copies. `group_keeps_its_local_copies_if_its_service_refuses_the_marker` has a warm group again.
