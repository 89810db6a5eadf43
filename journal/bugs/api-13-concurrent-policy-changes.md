# API-13: concurrent `policy set` commands contradicted each other

- **Found by:** A model tester of 95fe88a6.
- **Symptom:** `backup.retention=7d` and `erasure.deadline=8h` both succeeded.
- **Cause:** Each node checked its own map before the proposal.
- **Fix:** From cluster version 7, the command is conditional on the policy that was checked. After a conflict, the node checks again.
- **Tests:** `test_one_of_two_contradicting_policy_changes_is_refused`; `stress/concurrent_policy_changes_contradict`.
- **Cost:** The entry has a copy of the policy. The bug remains until `upgrade finalize`.
