# ARCHIVE-8: reading a tombstone reports a failing archive

- **Found by:** A model tester, with `journal/tombstone_read_reports_archive_failure.py`.
- **Symptom:** `archive_read_failing` appeared on a healthy archive, and erasure passes restarted.
- **Cause:** A suffix range of an empty object gets no partial response, which counted as a transient error.
- **Fix:** After such a response, a HEAD that shows an empty object makes the result `NotFound`.
- **Test:** `tombstone_is_an_absent_pack_and_no_failure_of_the_archive`.
- **Cost:** One HEAD in that case.
