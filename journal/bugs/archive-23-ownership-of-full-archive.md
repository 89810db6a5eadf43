# ARCHIVE-23: a moved cluster could not take the ownership of a full archive

- **Found by:** A model tester, with `operations/moved_cluster_cannot_own_full_archive.py`.
- **Symptom:** `take-ownership` failed with 507, so no pack could be deleted to make space.
- **Cause:** A new copy has no claim, and the command needed one.
- **Fix:** If the archive refuses the claim as full, the command writes it without content. The bundled service accepts empty objects even above
  its capacity. The first attempt adopted the claim of the original, and caused ARCHIVE-26.
- **Test:** `moved_cluster_takes_the_ownership_of_a_full_archive` failed without the fix. It also repeats the command.
- **Cost:** See ARCHIVE-26. Before the command, `archive claims` still fails with 507. A service that refuses empty objects is ARCHIVE-32.
