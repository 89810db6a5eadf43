# CLIENT-29: deletions starved each commit that required an absence

**Found by** a model tester, in the unreleased fix of ADAPTER-135. Workers that shared a lock object, or created objects beside a loop of range deletions, timed out with `UnavailableError`.

**Cause.** Each attempt raced with the next deletion, and the number of refusals had no bound. The refusal came before the conditions, so a held lock gave no conflict, and each range counted as a deletion in the whole group.

**Fix.** The conditions are evaluated first. A range in an existing group is recorded under a common prefix of its names, whose length is a power of two. After four refusals the client omits `observed_version`, which bounds the delay for any workload.

**Tests.** `existing_object_is_a_recorded_conflict_despite_a_later_deletion`, `range_deletion_refuses_only_names_with_its_prefix` and `observed_version_is_omitted_after_repeated_refusals`.

**Cost.** Up to 11 more lookups for each condition on absence, if the group has changed. This undoes a part of ADAPTER-135: if a worker crashes during an attempt that follows four refusals, that attempt can still be applied after a deletion.

**Rejected.** A retry without a backoff still loses to a deletion that is always in the log ahead of it.
