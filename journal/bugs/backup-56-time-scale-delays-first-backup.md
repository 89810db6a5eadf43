# BACKUP-56: a change of `time_scale` and a restart postponed the first backup

**Found by** a model tester. After four such rounds, no shard had a backup beyond `max_age`, and `status` was healthy.

**Cause.** The age of a shard without a backup counted from the origin of the aging clock, which each change of the scale moves.

**Fix.** The first change keeps that origin as `creation_time_us` in the cluster map. The age counts from the earlier of the two, so a clock repair still lowers it.

**Test.** The scenario `changes_of_the_time_scale_and_restarts_do_not_postpone_the_first_backup`.

**Cost.** One field in the map, from cluster version 7 on. A new cluster has that version.
