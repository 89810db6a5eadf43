# ARCHIVE-18: a copy of the archive was accepted after a clone had run on it

- **Found by:** A model tester, with `operations/archive_copy_of_a_drill_is_accepted.py`.
- **Symptom:** The source moved a group to the drill's copy of the archive, and then refused its real archive.
- **Cause:** Every cluster raised the sequence number by 1, so a busy clone took the copy beyond the number of the source.
- **Fix:** The owner advances to the next multiple of 2^24, and a clone or a copy of the cluster by 1.
- **Test:** `copy_of_the_archive_on_which_a_clone_has_run_takes_no_pack` failed without the fix.
- **Cost:** No further requests.

## Remainder: ARCHIVE-21

A number does not reveal a fork between equals. The copy still passes if an owner has advanced it further than the real archive: a restore
without `--clone`, an identical snapshot, or a drill after `take-ownership`. A moved cluster before `take-ownership` advances by 1, so a
clone can overtake it too. `copy_of_the_archive_on_which_another_owner_has_run_takes_no_pack` is the expected failure.

Not tried: a random ID in each marker and in the map. Each history would have to keep its latest marker, and restores and lagging nodes
would need another way to accept later markers.
