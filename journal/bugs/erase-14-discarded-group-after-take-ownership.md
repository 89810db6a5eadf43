# ERASE-14: after `take-ownership` of an older copy, `erase` confirmed too early

- **Found by:** A model tester, with `backup/erase_after_take_ownership_keeps_discarded_group.py`.
  `backup/erase_after_accepted_loss_keeps_discarded_group.py` covers the same case after an accepted loss.
- **Symptom:** `erase` printed `erased` while the archive had a group that only the discarded history had written.
- **Cause:** The group was absent, so no deletion was recorded, and `erase` waited neither for the sweep nor for the orphans.
- **Fix:** `erase` waits for the sweep of the foreign packs, and ends a hold that delays it. At cluster version 5, the sweep records a
  deletion in each shard, which the same call then forces.
- **Test:** `older_copy_erases_the_later_writes_of_its_original`, which failed without the fix.
- **Cost:** `erase` waits while the packs of a copy are not swept. Each shard runs one erasure pass after `forget` or `take-ownership`.
