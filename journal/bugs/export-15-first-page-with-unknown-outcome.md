# EXPORT-15: an import that was paused beyond its timeout created deleted groups again

- **Found by:** A model tester, with `splits/paused_import_restores_deleted_group.py`.
- **Symptom:** Groups that a client had read and deleted during the pause existed again.
- **Cause:** After an unknown outcome of the first page, the retry found version 0, as before that page, and sent it with a new request ID.
- **Fix:** The retry has the ID of the unresolved commit, and so gets its recorded result.
- **Test:** `test_import_keeps_a_deletion_after_a_first_page_with_an_unknown_outcome` failed without the fix, for groups of one and of two pages.
- **Cost:** If that ID expires before it is resolved, the import fails and must be repeated.
