# ARCHIVE-33: a paused service blocked the cold reads of packs on another

- **Found by:** A model tester, with `operations/paused_empty_archive_blocks_cold_reads.py`.
- **Symptom:** After an appended service was paused, 9 of 20 older groups were unreadable.
- **Cause:** Replies counted in the order of preference, so a read waited for the preferred service until its timeout.
- **Fix:** The first GET of a client's read or a promotion takes the first reply with the whole range. After a wrong checksum, the second GET uses the
  order of preference, and joins no GET of the first kind. A damaged duplicate therefore does not make the pack of a slow service count as damaged.
- **Test:** `paused_service_does_not_block_the_read_of_a_pack_on_another` failed without the fix.
  `damaged_duplicate_does_not_hide_the_pack_of_a_slow_preferred_service` passes with and without it.
- **Cost:** Such a read takes 500 ms longer than usual. Background reads, and those of claims and markers, still wait for the preferred service.
