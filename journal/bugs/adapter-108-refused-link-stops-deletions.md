# ADAPTER-108: over a quota, one refused copy stopped a rerun before its deletions

- **Found by:** A model tester, with `adapters/refused_copy_stops_migration_deletions.py`.
- **Symptom:** The rerun aborted, and an item that the source had deleted stayed in tiermem.
- **Cause:** After any attempt to write an entry, `link_runs` commits a link. The quota refused it, outside any task.
- **Fix:** That refusal is a named failure, and the deletions follow. Replacements need the stored link, so they are named and skipped.
- **Test:** `test_rerun_applies_deletions_after_a_refused_copy`, seen to fail without the fix.
- **Cost:** None. From the code, the first run after a restore of the cluster still stops over a quota: `detect_restore` must store its
  marker before a deletion removes the entries that show the restore.
