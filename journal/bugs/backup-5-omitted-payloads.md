# BACKUP-5: a backup silently omitted unreadable payloads

## Found

A model tester found it. `backup` and `restore` succeeded, and values were unreadable
(`storage/backup_omits_values_during_read_errors`, `monitoring/backup_after_accepted_loss_drops_payloads`).

## Cause

A payload without a readable copy was skipped, and the restore exempted it from its check. An earlier backup was not
consulted if it had the payload as an inline row, or if its packs were not reused.

## Fix

A lost payload is searched in the packs and the inline rows of the backups of the shard and its ancestors, and copied
from there. If it remains lost, or a live pack is damaged, the backup completes for all other data but stays outdated.
`tiermem backup` then fails, `status` warns with `backup_incomplete`, and a restore needs `--accept-data-loss`.

## Test

`lost_payload_is_copied_from_an_earlier_backup` and `payload_without_a_readable_copy_is_reported_and_stops_no_backup` in
`backups::completeness`. The latter extends `payload_without_a_readable_copy_stops_no_backup`, which expected silence.

## Cost

While a payload is lost, each backup of its shard has all rows. Each leader reads the earlier backups once for it.

## Alternatives and limits

Failing the whole backup would let one lost payload keep all later writes of the shard out of the archive. The running
cluster is not repaired from a backup; a restore or a clone returns such a payload.
