# ARCHIVE-4: a new pack is not read back

- **Found by:** A review of the documents against the promises.
- **Symptom:** A simulated service that changes a byte and answers 200 made a move drop all local copies.
- **Cause:** The node relied on a checksum header that some services ignore.
- **Fix:** Every pack, also of a backup, is downloaded and verified before anything refers to it. One that fails is
  treated like an unanswered PUT, so it is fenced and collected.
- **Test:** `pack_that_is_damaged_in_transit_replaces_no_local_copy` in the scenarios of `archive_verification`.
- **Cost:** One GET of each pack, so uploads use the bandwidth of the archive twice, and take one more round trip.
- **Notes:** With a read after each catch-up round, moves of a busy group took twice as long, which
  `lone_conditional_writer_never_conflicts_during_migrations` found. A move now reads its packs together, before its
  next entry.
