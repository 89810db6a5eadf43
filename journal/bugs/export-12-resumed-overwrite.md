# EXPORT-12: a resumed `import --overwrite` deleted the commit of another client

- **Found by:** A model tester, with `splits/resumed_overwrite_drops_concurrent_commit.py`.
- **Symptom:** Another client had committed to an incomplete group. The rerun replaced that group, although the manual says that it leaves it.
- **Cause:** `--overwrite` was evaluated before the marker of the same export.
- **Fix:** An outdated marker of the same export counts first, so the import names the group and exits with 1.
- **Test:** `test_resumed_import_keeps_a_commit_to_its_incomplete_group` failed without the fix.
- **Cost:** The operator must delete such a group before the next run.
