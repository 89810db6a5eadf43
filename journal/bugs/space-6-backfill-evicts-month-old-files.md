# SPACE-6: a backfill evicts another tenant's month-old files

**Found by** the benchmark `cold-scan`. A model tester isolated it: on a tier that was 62% full, an import of year-old files evicted 109 of 1,190 files.

**Causes.** Relief overestimated the data that would remain:

- It counted a future warm copy for each fresh byte, and its early upload did give the backfill such copies.
- It added a tenth for garbage, and evicted from 75% once the tier was physically 90% full.
- It took the space of running writes off the capacity.

**Fix.** The early upload demotes what is due for the archive. A node samples the first 16 due groups of each replica, and for 20 s after it has seen a backfill
there, only existing warm copies count, from 80%. Running writes no longer lower the capacity.

**Rejected.** With that estimate at all times, `burst_of_commits_waits_for_the_space_that_is_being_freed` gets a refusal.

**Cost.** A backfill has less space, so it and concurrent writers wait longer or get `TIER_FULL` sooner. From 75% utilization, a node evaluates the samples up to five times a second.

**Tests.** `backfill_of_new_groups_evicts_no_month_old_file` and `backfill_into_active_groups_evicts_no_month_old_file`, at 69%. With the detection disabled, both were seen
to fail with 6 to 9 evicted files.
