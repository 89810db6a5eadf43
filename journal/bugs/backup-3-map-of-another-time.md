# BACKUP-3: `--at` used the cluster map of another time

## Found

A model tester found it. A restore applied a later deletion of a tenant, or revived a revoked token
(`backup/restore_at_applies_later_tenant_deletion`, `backup/restore_at_revives_revoked_token`).

## Cause

The control leader thinned out the backups of the map within the retention, and the selection silently took a neighbor.

## Fix

Every backup of the map is retained, and they expire in order. A restore first selects the newest map up to the time,
and then only backups that need no later map. Without such a map it refuses. A restored cluster retains the maps of its
source.

## Test

`backups::maps::restore_at_a_time_has_the_map_of_that_time_or_is_refused` and
`backups::chains::each_restore_of_a_chain_has_the_selected_state`.

## Cost

One object, and about 50 bytes in the map, for each backed-up change within the retention.

## Alternatives and limits

A map that format 4 has thinned out is gone. The restore notices that only if a selected backup needs it.
