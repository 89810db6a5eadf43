# PLACEMENT-16: an idle group was never uploaded after a policy change had been reverted

**Found by** a history check: four idle groups were not uploaded for 100 s, after `archive.durable` had been false for 8 s under faults. No data was at risk.

**Cause.** A running attempt stores due times by the current policy, but a shard recorded that policy only at the start of its next pass over the due groups.
If one pass outlasted a change and its reversal, the fingerprint still matched, and no due time was recomputed.

**Fix.** A leader drops the fingerprint of its shard before it adopts other thresholds, and records a new one only after a scan without a further change.
The dropped value keeps the archive p99, as [PLACEMENT-13](placement-13-policy-change-discards-latency.md) requires. Earlier builds treat it as any other mismatch.

**Tests.** `idle_group_is_uploaded_after_a_policy_reversal` and `next_leader_uploads_an_idle_group_after_a_policy_reversal` were seen to fail without the fix.

**Cost.** One more entry in each shard for each change of the policy.
