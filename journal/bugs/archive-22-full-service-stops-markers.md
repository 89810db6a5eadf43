# ARCHIVE-22: while one service was full, an outdated copy of another was accepted

- **Found by:** A model tester, with `operations/full_archive_service_stops_sequence.py`.
- **Symptom:** A group was moved to the outdated copy, and was unreadable with the real directory.
- **Cause:** An advance needed a marker on every service, while uploads continued on the others.
- **Fix:** The map has a number for each service. A full service keeps its previous marker, and the others advance.
- **Rejected:** To fail all uploads while one service is full, which would stop a cluster that has space.
- **Test:** `outdated_copy_of_a_service_takes_no_pack_while_another_is_full`. It fails if a full service fails the advance.
- **Cost:** While a service is full, each check lists the markers of every control leader since then.
