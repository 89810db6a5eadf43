# PLACEMENT-7: the upload of a pinned object is deferred in a busy loop

**Found by** a model tester. The 17th value was not uploaded, and the idle shard appended five entries a second.

**Cause.** Only a wholly pinned group was exempt from the collection of small uploads. The shard refuses to postpone a group with a payload that
is due immediately, so the leader repeated the deferral.

**Fix.** No job is deferred that has a payload with a pin to the archive, or whose group has a payload that is due immediately.

**Cost.** One PUT for each commit of a pinned object, as for a pinned group.

**Test.** `upload_of_a_pinned_part_is_never_deferred`, seen to fail without the fix.
