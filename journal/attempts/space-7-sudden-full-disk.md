# SPACE-7: disks that fill at once give `OUTCOME_UNKNOWN`

`storage/suddenly_full_disks_give_unknown_outcome.py` showed it: of 40 commits of 100 kB, 21 to 23 ended so in three
runs. The others fitted into the preallocated 2 MiB of the Raft log.

**Cause.** A leader admits a commit by the free space that its peers last reported, up to a second earlier. Once the entry is proposed, it applies when
space returns, so `TIER_FULL` would be a wrong answer.

**Partial fix.** Each log allocates 32 MiB in an unnamed file, which is more than five leaders send inline in a second. A write that finds no space releases
256 KiB of it and is repeated at once, so another process has little time to take them. The reserve is refilled every 3 s if as much stays free. In three
runs of the script, all 40 commits succeed. `log_continues_with_its_reserve_when_the_device_is_full` tests it; only the script was seen to fail without the fix.

**Cost.** 32 MiB and one file descriptor on each node.

**Changed tests.** Four scripts need a log that a full disk blocks. They now deallocate the reserve first, with `_log_reserve.py`.

**Open.** The outcome is still unknown if the reserve is unusable on a quorum: in the first second of a process, without `fallocate` or `O_TMPFILE`, or if a snapshot or
another process keeps the released blocks. `inline_commit_is_refused_when_all_logs_lose_their_space_at_once` shows that. A refusal would need a quorum to record
that it will never accept the entry, which is itself a write.

**Scripts.** The script above covers the partial fix, so it had stopped showing the open case. It now runs with the fixed bugs, as SPACE-21.
It also passed once without the reserve, because the log keeps two prepared files, and values of 100 kB go to segments.
`suddenly_full_disks_without_reserve_give_unknown_outcome.py` starts the nodes on disks of 150 MiB, where the log allocates neither, and commits values of 20 kB.
On c8bf7d13, 12, 7 and 0 of 40 commits had an unknown outcome in three runs, and none with `--control`. In the third run, all 40 were refused.

**Rejected.** Allocating beyond the end of the active log file. The engine does not truncate a file that it has filled exactly, which would keep those blocks.

## The scenario without inline commits

`cluster_refuses_commits_while_all_disks_are_full_and_then_resumes` had failed at 17 of 21 seed offsets, and on 5bcd8680 at one of 21. There the node answered `TIER_FULL`, but after an attempt with an unknown outcome.
A commit may wait 8 s for space, and the simulated client abandons its first attempt after 500 ms, which the real client does not. The scenario now uses
`without_attempt_timeout` for its two commits, with the same assertions, and passed at 60 of 60 offsets. The inline case above stays open.
