# DISK-10: the scrub misses deleted segment files

- **Found by:** A model tester, with `consensus/scrub_misses_deleted_segments.py`.
- **Symptom:** The segment files of a running node were deleted, and the scrub found nothing.
- **Cause:** It read through cached descriptors.
- **Fix:** The scrub looks up the path of each segment, and opens it again.
- **Test:** `verification_finds_a_deleted_or_replaced_file_that_is_still_open`.
- **Cost:** One `statx` and one `open` for each scrubbed segment.
