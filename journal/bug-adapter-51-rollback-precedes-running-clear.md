# ADAPTER-51: a cancelled compaction left an empty session

**Found by** a model tester. A session class ran `clear_session` under `asyncio.shield`, `to_thread` or `wait_for`.

**Cause.** The SDK saw an unchanged history and skipped its rollback. The running clear then committed by itself.

**Fix.** A clear in the context of a replacement commits nothing. It checks the version that was read and begins a transaction: a buffer
that serves the later reads, appends, pops and clears of that replacement. The buffer replaces the history in one commit when the SDK's
step succeeds. The rollback still runs, for the caches and mirrors of the class, but changes only the buffer. A write that arrives after
the replacement has failed raises `ConflictError`. Calls outside the context are ADAPTER-50.

**Test.** In `test_openai_agents_transactions.py`, `test_call_after_a_cancellation_is_refused` and 17 of the 30 seeds of
`test_random_cancellations_keep_the_history_and_concurrent_items` were seen to fail without the fix.
`test_rollback_keeps_a_concurrent_item` expected the history after the concurrent item; with the context it now requires the original order.

**Cost.** The output must fit in one commit, even if the class adds it in parts. A long-lived task that a failed replacement has started
inherits its context, and cannot write to that session or clear any. Several sessions of one class commit one after the other.
