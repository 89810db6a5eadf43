# ADAPTER-181: a compaction by `response_id` removed the later turn of another worker

**Found by** a model tester, who ran the deleted script of ADAPTER-129. It needed no class of the application. `SQLiteSession` and acfe92bb keep that turn. It was never released.

**Cause.** The atomic hook turns the SDK's own comparison off, and the redesign deleted ours, which read the mode from the call stack.

**Fix.** The SDK calls `input_is_current` of a snapshot only if it has summarized the items. Without that call, the summary is that of a response. It then replaces the items up to the end of the latest run
of the session object, and is refused if that run was limited or not current, or if its last item is gone.

**Limits.** No argument names the response, or shows an input filter. `EncryptedSession` does not forward the hook, and version 0.30 of the SDK lacks it. The replaced items are restorable in those cases.

**The limit of an outer `EncryptedSession`** (ADAPTER-161) had returned in the same way. It arrives as the argument of the `get_items` that follows the snapshot in the same task, so the session now checks that.
That read also identifies a manual compaction with `max_rollback_items`, which had ignored the default limit too (ADAPTER-130).

**Tests.** `test_compaction_of_a_response_*` and `test_manual_compaction_respects_the_limit_of_an_outer_session`.
