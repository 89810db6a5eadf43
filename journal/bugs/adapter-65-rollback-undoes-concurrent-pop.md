# ADAPTER-65: a rollback undid a concurrent pop

**Found by** a model tester. Another instance popped while `clear_session` of a subclass waited, and the compaction was cancelled.

**Cause.** The rollback appended whatever was missing.

**Fix.** It restores only logged deletions of the compaction. A pop in the same process through the same instance, or below a
delegating class, may be one of those; that remainder is ADAPTER-60. [The undo log](../design/session-undo-log.md) describes the design, its
cost and the rejected alternatives.

**Test.** `test_rollback_keeps_a_concurrent_pop`, seen to fail without the fix.
