# STATUS-8: the dashboard shows each split as an outage

**Found by** a model tester, in 10 of 10 splits.

**Cause.** The dashboard combined the current map with samples that were up to 5 s old, and so lacked the new shard.

**Fix.** A node samples itself for each report. That costs one more sample for each refresh of an open dashboard.

**Test.** `test_dashboard_knows_the_replicas_of_a_new_shard`, which fails on 86a5a7f. A first version asserted the health, and
once met a new shard that really had no leader at that moment.
