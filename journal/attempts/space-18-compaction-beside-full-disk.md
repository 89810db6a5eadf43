# SPACE-18: the compaction of other nodes fills a nearly full disk

**Found by** a model tester, as the remainder of SPACE-16. With 900,000 values of 300 bytes, deletions took three disks from 45 MiB free to under 8.

**Cause.** Each relocation grows the index and the log of every member, but a holder checked only its own disk.

**Partial fix.** While a member reports no space for commits, a holder with a quarter of its capacity free starts no compaction that frees under 4 KiB for each moved payload.
`compaction_of_small_payloads_waits_for_a_member_with_a_full_disk` and the script failed without that. The script passed three times with it, and the disks kept 20 to 31 MiB.

**Cost.** That garbage stays while any member is full, also by `nvme.capacity`. Erasure does not wait.

**Open.** Two cases remain.

- Two nodes that are followers in all their common shards exchange no Raft batches, and so no free space.
  `compaction_of_small_payloads_waits_for_a_full_member_that_leads_no_shard` is an expected failure. The leader cannot refuse instead, because erasure sends the same `Evacuate`.
- A holder that is short of space still compacts. A peer does not report whether its disk or its capacity is the limit, so on a full tier all holders would wait for each other.
  That is probably why the script of SPACE-16 fails in about one of three runs, with and without this fix.

Both need a new field in a peer message.

The script of SPACE-16 still fails in about one of three runs, with and without this change. The cause is probably this bug; it was not traced.
