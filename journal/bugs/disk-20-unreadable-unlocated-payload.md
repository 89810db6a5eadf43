# DISK-20: one unreadable unlocated payload stops the repairs and erasures of its shard (partly fixed)

- **Found by:** A model tester, with `writepath/unreadable_unlocated_payload_blocks_repairs.py`. It is a regression of the fixes of DISK-16
  and ATTACHMENTS-4.
- **Symptom:** Two holders lost their disks right after a commit, and the third copy had a bad sector. Older values kept one copy, and `erase`
  did not end. A corrupt third copy has the same effect while a member runs a build without `SearchSegments`.
- **Cause:** The payload is not proven lost, so it stays unlocated. The segment check of the emptied nodes waited for its locations.
- **Fix:** The check marks missing and torn segments at once, and defers only its completion. The other values thus regain their copies.
- **Test:** `unreadable_unlocated_payload_does_not_block_repairs`.
- **Second fix:** After 5 s of failed reads, the leader commits the locations of the unreadable copies as damaged (`LocateUnreadablePayloads`). Each other
  surviving member must first have searched its segments. The payload is then like one that was located before the faults: nothing waits for its locations,
  `status` names its group, and repair copies it once a read succeeds. The test now checks that, in place of the absence of locations.
- **Open:** The script passed only 1 of 10 runs, also counting those with timeouts of 60 and 90 s. The payload gets its locations, but one node then waits for the release of a
  segment. Presumably that segment has both the unreadable copy and an erased value, so it cannot be emptied. The control, whose copy is corrupt, also timed out, before this fix too.
- **Limits:** It needs cluster version 7. The shard still waits if all three copies are unreadable and none can be referenced, or if a restarted holder cannot read
  the batch header that lists the copy. Skipping the search on an older member could record an intact copy as lost.
