# PLACEMENT-2: a read does not promote its object if a sibling has a target

**Found by** a model tester. The file that was read stayed cold, and only the sibling with the target returned.

**Cause.** A cold group of up to 16 MiB stores no reads of payloads, because it returns whole. It did so only if the touch was the
reason for its promotion. A latency target or a pin replaced that reason.

**Fix.** Such a group returns whole if it was touched since its demotion and within `recall_window`, whatever the reason.

**Cost.** None beyond the documented promotion.

**Test.** `read_promotes_a_small_group_whole_although_a_sibling_has_a_target`, seen to fail without the fix.
