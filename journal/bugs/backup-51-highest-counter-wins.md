# BACKUP-51: the backup of a dropped child prevents a restore

**Fix (V4).** A restore adopts dropped splits if they give any keys a newer backup. A child may replace the current backup of its parent only if:

- The map with the split has cluster version 5 or later, so that a resumed parent continues 2^32 higher.
- The number of the selected map is more than half of `RESUME_STEP` above that map. The rule lacked this: `take-ownership` of an older copy also discards
  splits, but raises no counter.
- The backup of the parent needs no later map than that of the child. Otherwise a dropped history with an accepted loss of its own could win.

**Lead.** If only the child had a later backup, the restore read no earlier map, and returned the values from before the split without an error. The same rule closes that.

**Tests.** `restore_adopts_a_dropped_split_beside_one_with_a_backup_of_its_child` was an expected failure. `restore_adopts_a_dropped_split_if_only_its_child_has_a_later_backup`
was not run without the fix. Both imitate the loss with a copied backup of the map. No test covers a refusal by the three conditions.

**Cost.** Dropped writes return if their parent has no backup from after the loss.
