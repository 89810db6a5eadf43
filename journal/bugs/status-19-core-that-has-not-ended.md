# STATUS-19: `can-stop` ignores a core that has not ended

**Found** by a model tester (`can_stop_ignores_core_after_pause`). Just after two paused nodes had returned, `can-stop` allowed the stop of two voters of the core, and up to 25 of 31 groups had no leader.

**Cause.** The status of a replica had no core, so health, `survives` and `can-stop` assumed plain quorums.

**Fix.** Each replica reports `has_core`, for its applied state and its unapplied entries. While a working voter has one, `count_absent_voters` counts at least two.

**Tests.** Cases of `problems_name_their_cause`, `only_working_voters_and_readable_copies_are_tolerated_to_fail` and `nodes_can_stop_only_if_quorums_and_copies_remain`.

**Cost.** After such an outage, the cluster is healthy only once all voters have applied the end of the core. Until then, `status` says that three of five voters are active.
