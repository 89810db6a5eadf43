# SPACE-18: the compaction of other nodes fills a nearly full disk

**Found by** a model tester, as the remainder of SPACE-16. With 900,000 values of 300 bytes, deletions took three disks from 45 MiB free to under 8.

**Cause.** Each relocation grows the index and the log of every member, but a holder checked only its own disk.

## First fix

While a member reports no space for commits, a holder with a quarter of its capacity free starts no compaction that frees under 4 KiB for each moved payload.
`compaction_of_small_payloads_waits_for_a_member_with_a_full_disk` and the script failed without that. That garbage stays while any member is full, also by `nvme.capacity`. Erasure does not wait.

Two cases remained. Two nodes that are followers in all their common shards exchange no Raft batches, and so no free space. And a holder that is short of space still compacted,
because a peer did not report whether its disk or its capacity is the limit, so on a full tier all holders would have waited for each other.

The second case failed the script of SPACE-16. It shrinks all disks to 70 MiB free, but within 3 s some of them regain up to 120 MiB, presumably from replaced index tables.
In a traced run, four holders with 126 to 191 MiB compacted, while the fifth, with 68 MiB, could not. Its index grew from 47 to 96 MiB and its log from 105 to 151 MiB, until nothing was free.

## Second fix

Before such a compaction, a holder asks the other members for the free space of their devices, with the peer call `GetDeviceSpace`. It waits while one of them is inside its headroom
and has less than itself. So the fullest node compacts first, and two nodes never wait for each other. The call needs cluster version 6; before that, only the first fix applies.

The unchanged script of SPACE-16 passed 5 of 5 runs, and 2 of 2 with added tracing. In the six of them whose output was kept, the fullest disk ended with 37 to 98 MiB.
The script of SPACE-18 passed twice, and those of SPACE-9 and SPACE-12 once.

**Tests.** `compaction_of_small_payloads_waits_for_a_full_member_that_leads_no_shard` was an expected failure before. `compaction_of_small_payloads_waits_for_the_fullest_of_several_full_disks` covers the second case.
Both were seen to fail at cluster version 5, which disables the call.

**Cost.** If all disks are inside their headroom and the fullest cannot compact, the garbage of tiny values stays on all nodes until that disk gets space. Before, the others recovered at its expense.

**Rejected, without a measurement.**
- A budget of 2 KiB for each payload on the other disks, as for the own one. Only the own disk gets space back, so the others would approach their minimum.
- A refusal by the leader. Erasure sends the same request, and a compaction that stops halfway keeps its copies and frees nothing.

## Open: SPACE-20

A holder with at most 5% left for commits does not wait if its own device has its headroom, or if the other has under 16 MiB. Otherwise one full disk would make the whole cluster refuse commits.
`compaction_of_small_payloads_on_a_full_tier_waits_for_a_member_with_a_full_disk` is its expected failure. A fix would move the copies of the full node to other holders.
