# DISK-19: a bad sector in the last copy of one value stops the backups of its shard

- **Found by:** A model tester, with `writepath/bad_sector_in_last_copy_blocks_backups.py`. It is a regression of the fix of DISK-16.
- **Symptom:** `backup` had no result, and a restore lacked all intact values that were committed after the damage.
- **Cause:** A backup omitted a payload only for `NotFound` or `Corrupt`. A read error had become `Unavailable`, so each round repeated the read.
- **Fix:** A backup also counts a copy in a damaged file as unreadable if its holder answers with a read error, and the errors of that holder
  have lasted for 2 s. A holder that does not answer does not count. The backup takes the payload from an earlier backup, or is incomplete.
  The shard keeps the locations and the files, and the next backup reads them again.
- **Test:** `bad_sectors_in_all_copies_of_a_payload_stop_no_backup` and `backup_has_all_payloads_after_the_end_of_read_errors`.
- **Cost:** 2 s for each failing holder in a backup. Long read errors on all holders give an incomplete backup instead of a late one.
  A payload without locations is not covered ([DISK-20](disk-20-unreadable-unlocated-payload.md)).
