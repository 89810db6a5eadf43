# SEARCH-42: the write time took a streamed document beyond 1 GiB

- **Found by:** A model tester ([report](tester-9-limit-fixes.md)). `import` refused the export of the largest accepted value. It is a regression of the fix of SEARCH-35.
- **Cause:** A stream gets its write time at its end, after the last check of the size. An import sends that time in the header, where it counts.
- **Fix:** The check of each part counts the 9 bytes of a write time that is still missing.
- **Test:** `size_limit_of_a_streamed_document_includes_its_write_time`; `search/import_refuses_largest_streamed_document`.
- **Cost:** None. The limit is that of 95fe88a6 again.
