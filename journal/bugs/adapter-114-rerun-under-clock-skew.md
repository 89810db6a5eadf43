# ADAPTER-114: a rerun replaced an update in tiermem with an unchanged item of the source

- **Found by:** A model tester, with `adapters/migration_rerun_overwrites_update_under_clock_skew.py`.
- **Symptom:** With the clock of the source ahead, a rerun exited with 0 and lost a put that followed the first copy.
- **Cause:** It compared update times of two clocks, although the ledger showed that only tiermem had changed.
- **Fix:** Such an item stays. A warning names it, because an accepted loss that reverts an item to an earlier copy looks the same.
- **Test:** `test_unchanged_item_with_a_future_time_replaces_no_update` (both backends), seen to fail without the fix.
  `test_item_that_a_restore_has_reverted_is_copied_again` guards the exceptions below.
- **Cost:** The times still decide if the ledger cannot order the versions: both sides have changed, the copy was interrupted, or the entry
  precedes a restore of the cluster. After an accepted loss, a reverted item is named, but copied again only once the ledger is deleted.
