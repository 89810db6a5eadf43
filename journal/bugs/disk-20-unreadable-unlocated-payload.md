# DISK-20: one unreadable unlocated payload stops the repairs and erasures of its shard (partly fixed)

- **Found by:** A model tester, with `writepath/unreadable_unlocated_payload_blocks_repairs.py`. It is a regression of the fixes of DISK-16
  and ATTACHMENTS-4.
- **Symptom:** Two holders lost their disks right after a commit, and the third copy had a bad sector. Older values kept one copy, and `erase`
  did not end. A corrupt third copy has the same effect while a member runs a build without `SearchSegments`.
- **Cause:** The payload is not proven lost, so it stays unlocated. The segment check of the emptied nodes waited for its locations.
- **Fix:** The check marks missing and torn segments at once, and defers only its completion. The other values thus regain their copies.
- **Test:** `unreadable_unlocated_payload_does_not_block_repairs`.
- **Open:** Backups, erasures, splits and replacements still wait until the payload is readable or deleted, and `status` does not name its
  group. That needs an entry that commits a damaged location. Skipping the search on an older member could record an intact copy as lost.
