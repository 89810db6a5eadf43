# DISK-18: one segment with a damaged inode prevents every start

- **Found by:** A model tester, with `core/damaged_segment_inode_prevents_start.py`.
- **Symptom:** On ext4, each start exited with `cannot list .../segments: Bad message`, which did not name the file.
- **Cause:** One failed `stat` failed the whole listing. A media error of `open`, `stat` or `unlink` was fatal, also in a running node.
- **Fix:** For a segment, such an error is `Unreadable`, with the rules of [DISK-16](disk-16-read-error-at-start.md). The store lists the
  segment without a length, and repeats the `stat` every second. The restart check reports the file, and repair replaces its copies. Every
  failed `stat` of a listing now names its file.
- **Test:** `segment_with_a_damaged_inode_is_unreadable_until_the_damage_ends` and `segment_with_a_damaged_inode_is_replaced_after_a_start`.
- **Cost:** The file cannot be deleted until its file system is repaired. Until then, the node asks for its release every 5 s, and completes no
  erasure, because the file may have erased bytes. The damaged inode of a spare file still prevents the start.
