# ARCHIVE-23: a moved cluster could not take the ownership of a full archive

- **Found by:** A model tester, with `operations/moved_cluster_cannot_own_full_archive.py`.
- **Symptom:** `take-ownership` failed with 507, so no pack could be deleted to make space.
- **Cause:** A new copy has no claim, and the command needed one.
- **Fix:** If the archive refuses the claim as full, the command adopts a listed claim as the predecessor of its own. That claim is
  replaced as usual once there is space.
- **Test:** `moved_cluster_takes_the_ownership_of_a_full_archive` failed without the fix. It also repeats the command.
- **Cost:** Until there is space, an original that is started against the manual still finds its claim. Before the command,
  `archive claims` still fails with 507.
