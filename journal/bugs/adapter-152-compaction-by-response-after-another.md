# ADAPTER-152: a compaction by response ID failed after an automatic one

**Found by** a model tester, as a regression of the fix of ADAPTER-129. With one writer, a run ended with an automatic compaction, and a compaction by the ID of its response raised `ConflictError`. So did one after a manual compaction.

**Cause.** The first compaction replaced the item at which the session had recorded the end of the response.

**Fix.** If the replaced items all belong to the response, the record moves to the summary. Items that a partial compaction has retained must still match the response.

**Tests.** `test_compaction_of_a_response_follows_its_earlier_compaction`, and `test_compaction_of_a_limited_response_is_refused_after_another_one` for the opposite case.

**Cost.** Each compaction digests the replaced items once more. A summary by another session object still causes a `ConflictError`.
