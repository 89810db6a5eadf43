# SPACE-22: attachments use up the reserve of the Raft log

- **Found by:** A model tester, with `writepath/attachments_exhaust_log_reserve_on_full_disks.py`.
- **Symptom:** Other files filled the disks under commits of 250 KB. Deletions and reads then failed until an operator freed space.
- **Cause:** After ENOSPC, the log takes an attachment. The node still reported its free space of up to 1 s ago, so the leaders went on.
- **Fix:** A node reports no free space for 1 s after an attachment has found none, and it repeats such a write twice a second. A leader attaches
  nothing while any responsive member is full. What is in flight at that moment is at most 3 MiB for all shards that a node leads.
- **Test:** `attachments_end_when_segment_writes_lack_space`, in which the logs took 14.5 MB without the fix, and
  `shards_share_the_limits_of_their_node`.
- **Rejected:** A follower that refuses an attachment beyond a limit would block the deletions behind it, as a full log does.
  Reporting no space after any failed write made payload-first commits wait for an eviction beyond their timeout, which
  `cluster_refuses_commits_while_all_disks_are_full_and_then_resumes` showed.
- **Cost:** Commits take two rounds beyond that limit, and in each shard with a full member. The limit is one of leaders, so a node that
  follows more than ten leaders, all at their limit and only in its shards, can still get more than its reserve.
