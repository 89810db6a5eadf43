# EXPORT-3: an import skips an incomplete group

**Found by** a model tester: 8,000 of 200,000 records, with exit code 0.

**Cause.** An import knew only the marker of its own export.

**Fix.** It looks for any marker, names such a group, and exits with 1.

**Test.** `test_import_reports_a_group_that_another_import_left_incomplete`.
