# EXPORT-13: `import` created a group again that a client had deleted between its pages

- **Found by:** A model tester, with `splits/import_restores_group_deleted_between_pages.py`.
- **Symptom:** The group was complete again, and the exit code was 0.
- **Cause:** A retry compared the version with the one before its first page. That of a deleted group is 0 again.
- **Fix:** It compares the version with that of its last known page.
- **Test:** `test_import_keeps_a_deletion_between_its_pages` failed without the fix.
- **Cost:** A group that a TTL deletes during its import is reported too.
