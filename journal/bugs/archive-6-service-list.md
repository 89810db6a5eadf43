# ARCHIVE-6: a changed `--archive` list leaves erased data

- **Found by:** A model tester, with `journal/omitted_archive_service_is_accepted.py` and
  `operations/appended_archive_service_keeps_erased_data.py`.
- **Symptom:** With a shorter, longer or reordered list, `erased` left values behind. A shorter one also failed cold
  reads.
- **Cause:** A tombstone went to one service, chosen by its position, and nothing recorded the services.
- **Fix:** Tombstones go to all services, and a read prefers a non-empty object. The services store their number and a
  marker, which the checks of ARCHIVE-2 compare with what the node reaches. A node that starts with too few exits.
- **Test:** `tombstone_reaches_a_pack_on_any_service` and `node_needs_every_service_that_another_has_used`.
- **Cost:** Each check adds a GET with `--archive`, and a listing with several services. While a service is appended,
  nodes with the old list neither upload nor delete. Uploads need all services.
