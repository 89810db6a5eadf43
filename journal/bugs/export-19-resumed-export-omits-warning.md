# EXPORT-19: a resumed export did not name the incomplete groups that it kept

The warning of [EXPORT-17](export-17-incomplete-import-is-exported-silently.md) came only from the run that copied the group, so the
successful run could print none. The scan of the kept groups now prints it too.

Test: `resumed_export_names_a_kept_group_whose_import_is_incomplete`.
