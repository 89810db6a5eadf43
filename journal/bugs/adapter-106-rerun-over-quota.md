# ADAPTER-106: over a quota, a rerun stopped before the deletions of the source

- **Found by:** A model tester, with `adapters/migration_rerun_over_quota_fails_on_deleted_item.py`. The fix of ADAPTER-94 caused it.
- **Symptom:** The rerun aborted, and an item that the source had deleted stayed in tiermem.
- **Cause:** The quota refused the entry that marks a deleted copy. That attempt also made `link_runs` commit a link, outside any task.
  A commit that only removed entries also put a tag, so the quota refused it too.
- **Fix:** The mark needs no link, and is skipped over a quota. A commit without entries has no tag.
- **Test:** `test_rerun_without_copies_needs_no_quota` extends `test_unchanged_rerun_needs_no_quota` by three cases, which failed without the fix.
- **Cost:** If no run stores the mark before the copy's expiry time, a later run names the item as deleted or swept.
