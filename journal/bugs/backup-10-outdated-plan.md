# BACKUP-10: a restore checked its source and selected its backups only once

## Found

A model tester found it. A resumed or long restore completed beside a running source, or with outdated backups
(`backup/resumed_restore_ignores_running_source`, `splits/restore_ignores_source_that_returns`,
`splits/resumed_restore_uses_outdated_plan`).

## Cause

All checks were part of the creation of the plan, which the nodes store.

## Fix

When a command resumes a plan, and before the nodes start, the coordinator selects again, probes the source, and
compares the claims. It discards an outdated plan. A source that writes a claim during the command fails it, even if it
is unreachable.

## Test

`backups::resumption::restore_notices_a_source_that_has_returned`.

## Cost

One more selection for each command.
