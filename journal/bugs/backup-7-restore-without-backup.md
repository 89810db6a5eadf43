# BACKUP-7: a restored cluster had no backup of its own

## Found

A model tester found it. A second restore undid `--at`, revived a token, or ignored the running cluster
(`backup/second_restore_undoes_restore_at`, `backup/restored_cluster_skips_map_backup`,
`backup/restore_ignores_running_restored_cluster`).

## Cause

The archive did not record what a restore had selected, and the first backups followed only after 5 to 10 minutes.

## Fix

Restored shards and the restored map start with a demand for a backup, and the restore is complete only once all have
one.

## Test

`backups::chains::each_restore_of_a_chain_has_the_selected_state`.

## Cost

`restore` returns later by one backup of all rows. The cluster serves during that time.

## Alternatives and limits

A plan in the archive would have to be written before the nodes start, and would hide the later backups of a source that
returns after an abandoned restore.
