# ARCHIVE-2: an archive without its volume is accepted

- **Found by:** A model tester, with `storage/unmounted_archive_volume_is_accepted.py`.
- **Symptom:** The service restarted on its empty mount point. A moved group was lost, and an erasure removed nothing.
- **Cause:** The control leader replaced a vanished claim, and nothing else identified the archive.
- **Fix:** Once a claim has been published, an archive without any claim is unavailable. Each node checks that itself,
  around each upload, deletion, tombstone and listing, and before it believes a `NotFound`; see `pack/identity.rs`. That
  also covers a wrong endpoint on one node. `tiermem archive take-ownership` accepts a real loss.
- **Test:** `archive_without_its_volume_takes_no_pack` and `operator_can_adopt_an_empty_archive` in the scenarios of
  `archive_verification`.
- **Cost:** Up to two small GETs for each of those requests. An emptied bucket needs an operator.
- **Notes:** `idle_cluster_replaces_the_backups_of_an_emptied_archive` now runs that command, because the cluster cannot
  tell the two cases apart. A copy of a cluster that has never reached its archive has no claim, and accepts any.
