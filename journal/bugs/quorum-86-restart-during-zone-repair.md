# QUORUM-86: a restart during the repair of a zone outage stops shards

**Found** by a model tester (`restart_during_zone_repair_stops_shards`). A zone was down, and another node restarted while its shards got a fourth replica. Three to five of 36 shards had no leader until the zone returned.

**Cause.** A leader ended the core before it replaced a voter, and started none in a joint configuration, because the encoding could hold only one of the two. The outgoing half then had three active
voters. After a restart it had two, so the `Rejoin` could not commit.

**Fix** (`replica/core_quorum.rs`, `Feature::JOINT_CORES`). A quorum under a core is two of its active voters, and a majority of each half in any recovery state.

| Case | Rule |
|---|---|
| A swap begins | The core stays. |
| One half has exactly three active voters, and the other no fewer | They become the core. |
| Each half has an active voter outside the core | The core ends. |
| The swap removes a voter of the core | One entry puts the promoted voter in its place, before the joint configuration ends. |

As before, a leader proposes a change of the core only while a quorum under the new rule answers.

Removing the absent voter in a single step was rejected: it needs configurations of four and six voters, which the rule of two empty or lost voters does not cover.

**Tests.** `voter_of_a_core_restarts_while_an_absent_one_is_replaced` and `voter_of_a_core_restarts_while_another_one_is_replaced` fail without the fix. `model restart` was extended first;
[the design](../design/core-quorum.md#checks) has its runs, and `core_is_safe_during_a_replacement` repeats small ones.
`voter_restarts_after_two_others_have_failed_in_a_joint_configuration` covers the start of a core during a swap.

**A failed attempt.** raft-rs replaces each configuration entry of a joint configuration with an empty one, unless it looks like `LeaveJoint`. The first form of the fix therefore never changed a core there.

**Cost.** The price of a core now also applies during a swap. The fix needs `upgrade finalize`, so the bug remains at cluster version 6.
