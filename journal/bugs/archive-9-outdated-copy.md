# ARCHIVE-9: an outdated copy of the archive was accepted

- **Found by:** A model tester, with `operations/outdated_archive_directory_is_accepted.py`.
- **Symptom:** A service restarted on an old copy of its directory. A moved group was lost, and an erasure left a value.
- **Cause:** Only the claim identified the archive. A copy from the last five minutes has the current claim, which the script
  shows with `KEEP_CLAIM=1`. After five hours the map has forgotten its claim, which then counts as that of another cluster.
- **Fix:** The archive has a sequence number, which never decreases and which all copies and restores of a cluster share. The
  control leader advances it after each change and commits it, at most every 5 s. Each check of the archive requires it.
  An upload waits for the advance unless one has just begun. Each service has its own marker, so one outdated service is refused too.
- **Test:** `copy_of_the_archive_from_before_the_latest_upload_takes_no_pack` and
  `outdated_copy_of_the_archive_with_an_unknown_claim_takes_no_pack`. Both failed without the fix. The second renames the
  claim instead of waiting for five hours.
- **Cost:** One more GET in each check. The first upload after a pause waits for three requests and a control entry, and any upload
  for up to 2 s while the control leader is unreachable. A busy cluster changes its map every 5 s. An archive that is copied while it
  changes needs a final pass. A cluster that counts as a copy deletes no markers. Cluster version 4 has only the claims.

## Failed attempts

| Attempt | Result |
|---|---|
| Refuse the 64 replaced claims | It covered only the ages from five minutes to five hours. It remains for cluster version 4. |
| Every upload waits for its own advance | Moves took over twice as many round trips. `lone_conditional_writer_never_conflicts_during_migrations` completed 9 of 20, and needs 15. |
| The number as a field of `ArchiveOwnership` | A released peer call encodes that type by position, so no node could confirm its claim. |

## Remainder: ARCHIVE-15

A copy passes if it was made after the latest advance, and replaces the archive before the next one. That leaves about 10 s, or
the time without a control quorum, in which uploads must continue. The packs that it lacks are reported as missing when they are
read or listed. `copy_of_the_archive_that_is_one_second_old_takes_no_pack` is the expected failure.
