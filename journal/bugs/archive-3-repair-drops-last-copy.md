# ARCHIVE-3: repair drops the only local copy unverified

- **Found by:** A model tester, with `tiers/repair_drops_warm_copies_unverified.py`.
- **Symptom:** While the archive was down, warm payloads of an absent node or a damaged segment became cold.
- **Cause:** Only demotions read the archive copy back.
- **Fix:** One rule for all jobs: a payload loses its last local copy only if this attempt has read its archive copy. A
  copy on a failed node or in a damaged file counts.
- **Test:** `repair_keeps_the_warm_copy_of_a_failed_node_while_the_archive_is_down` in the scenarios of
  `archive_verification`.
- **Cost:** Such a repair stays pending until the archive or the node returns.
