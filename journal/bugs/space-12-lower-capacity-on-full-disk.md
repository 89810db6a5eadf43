# SPACE-12: on a full disk, deletions free nothing after a decrease of `nvme.capacity`

**Found by** a model tester. With 63 MiB free and a third of the objects deleted, disks ended at 31 MiB free, and commits kept failing.

**Cause.** The device space of compaction followed the new capacity, and was 31 MiB. An old segment had 43 MiB live. Its compaction
started anyway, used that space, and freed nothing.

**Fix.**
- Commits leave the headroom plus the size of the largest segment.
- An evacuation may use the headroom down to 16 MiB, but only if all running ones can then finish. This also helps a node with an unchanged capacity whose disk
  other files have filled.
- The compactor starts no segment whose live bytes exceed that space.

**Tests.** `commits_leave_the_device_space_for_the_largest_segment` and `evacuation_uses_the_headroom_only_if_it_can_then_finish` were seen to fail without the
fix, as was the script, which then passed three times. The third rule has no test of its own.

**Cost.** While a segment of a larger capacity exists, commits stop up to 32 MiB earlier on a full disk. During a compaction, the index and the log may have only 16 MiB.

**Limit.** A partly live segment is freed only if the disk has 16 MiB more than its live bytes.
