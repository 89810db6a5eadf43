# EXPORT-24: an import by 95fe88a6 dropped the corrections of write times

- **Found by:** A model tester ([report](tester-8-search-fixes.md)).
- **Cause:** `ExportEntry.write_time_correction_us` was added without a new format version.
- **Fix:** An export with a correction has version 4, which 95fe88a6 refuses, and `ExportGroup` refuses such an entry below `format_version` 4. Other complete exports keep version 3.
  An incomplete one has version 4, because an old program that resumed it would write version 3.
- **Tests:** `export_that_may_have_a_corrected_write_time_has_version_4`, `export_refuses_a_write_time_that_an_import_would_store_wrongly`; `consensus/old_import_drops_corrected_write_time`.
- **Cost:** To take such data back to 95fe88a6, import it with this release, which applies the corrections, and export that copy.
