# PLACEMENT-13: a failover with a change of the policy discards the measured archive latency

**Found by** a model tester. Groups with a target of 300 ms then went to an archive with 650 ms.

**Cause.** A new leader recovered the p99 by comparing hashes that include all other values of the policy.

**Fix.** The lower 32 bits of the fingerprint are the p99, unless that is the default. The fingerprints of the earlier release are still recognized.

**Test.** `new_leader_with_another_policy_recovers_the_archive_latency` was seen to fail without the fix. The tester's run had no script, and was not repeated.

**Cost.** During a rolling upgrade, a leader of the earlier release starts with 200 ms after one of this release.
