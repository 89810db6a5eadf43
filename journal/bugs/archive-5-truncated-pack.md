# ARCHIVE-5: a truncated pack blocks the scrub

- **Found by:** A model tester, with `tiers/truncated_pack_blocks_scrub.py`.
- **Symptom:** The scrub ended at that pack in every pass, and the cluster stayed healthy.
- **Cause:** The bundled service announced the old size and cut the body off, which looked like a transient error.
- **Fix:** The service answers `NoSuchKey` for a truncated file. For any service, the scrub marks a pack as damaged if
  it fails three times while the claim can be read.
- **Test:** `file_that_is_truncated_while_the_service_runs_is_a_lost_pack`, and
  `scrub_replaces_a_pack_whose_reads_keep_failing` in the scenarios of `archive_verification`.
- **Cost:** A pack that is only unreadable for a while is replaced.
