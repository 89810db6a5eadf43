# ARCHIVE-15: a copy of the archive was accepted although it lacked the only copy of a payload

- **Symptom:** Without a control quorum, or after a 507 for a marker, groups still went cold. An earlier copy of the archive then passed all checks.
- **Cause:** A demotion discarded every error of the advance. An upload gave up on it after 5 s or a 507. An advance that had skipped a full
  service counted for the packs on that service too.
- **Fix:** No marker on every service, no drop. See `required-markers.md`.
- **Test:** `archive_verification/missing_markers.rs`.
- **Cost:** No demotion without a control quorum, or while any service refuses empty objects.
