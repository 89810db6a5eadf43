# ARCHIVE-36: a damaged duplicate hid the intact pack on another service

- **Found by:** A model tester, who saw up to half of the reads of such packs fail with `UNAVAILABLE`.
- **Cause:** After a wrong checksum, the second GET took the reply of the preferred service. If that had the damaged duplicate, the pack counted as
  corrupt. A truncated duplicate got no second GET at all.
- **Fix:** After that second GET, a read asks each service by itself. So do the read of a directory and the partial recovery of a pack. While a service
  does not answer, the result is `Unavailable`, which marks no pack as damaged.
- **Test:** `damaged_duplicate_does_not_hide_the_intact_pack_of_any_service`.
- **Cost:** Such a read takes up to two round trips plus one for each service, each time: the damaged duplicate is neither reported nor replaced.
