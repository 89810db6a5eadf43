# SPACE-7: disks that fill at once give `OUTCOME_UNKNOWN`

`storage/suddenly_full_disks_give_unknown_outcome.py` shows it: of 40 commits of 100 kB, 21 and 23 ended so in two
runs. The others fitted into the preallocated 2 MiB of the Raft log. Three seconds later, all 40 get `TIER_FULL`.

A leader admits a commit by the free space that its peers last reported. Once the entry is proposed, it applies when
space returns, so `TIER_FULL` would be a wrong answer.

No fix was built. The log could keep enough allocated blocks for all entries that can be proposed before the next
report, across a change of files. A reserve file that is deleted on ENOSPC is simpler, but the process that fills the
disk would take its space.
