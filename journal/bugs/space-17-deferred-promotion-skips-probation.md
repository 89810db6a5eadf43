# SPACE-17: growth after a scan sometimes evicts month-old files

**Found** in the simulation, when an unrelated timer changed the schedule of `scan_of_cold_history_refuses_no_commit_and_evicts_only_itself`.
With 5 of 261 values of `TIERMEM_SEED_OFFSET` (78, 131, 137, 192 and 244), it evicted 11 to 15 month-old files.

**Cause.** The deferral of a promotion for lack of space overwrites the access time of the demotion. If the group was then promoted without a further touch,
`start_probation` saw no touch at all. The group got no probation, and its residency ranked it after the month-old files. With seed 78, no shard
had data on probation while about 11 scanned files were still warm.

**Fix.** The deferral starts the probation before it overwrites that time. The mark has no effect in the archive, and a second touch ends it as before.
No format changes.

**Tests.** `deferred_promotion_by_one_touch_starts_a_probation` was seen to fail without the fix. The scenario now passes with seeds 0 to 299.

**Cost.** None is known. A touch that an earlier build has deferred gets no probation.

**Wrong guess.** The lead time of probation starts at 75%, so it can end before 80% is reached. A trace showed that a longer one had nothing to evict.
