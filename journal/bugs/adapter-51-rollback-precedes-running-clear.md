# ADAPTER-51: a cancelled compaction left an empty session

**Found by** a model tester. A session class ran `clear_session` under `asyncio.shield`, `to_thread` or `wait_for`.

**Cause.** The SDK saw an unchanged history and skipped its rollback. The running clear then committed by itself.

**Fix.** Each write in the context of a replacement registers a future, and the rollback waits for those before it reads the history.
That needs a fifth wrapped method of the SDK. After the failure, two kinds of write in that context raise `ConflictError`: an append of an
output item, and a clear or pop of the compacted session if the replacement has committed no clear. Other writes pass, because a worker task
that the replacement has started keeps its context and may run the rollback. Calls outside the context are ADAPTER-50, and late copies of
the output are ADAPTER-60.

**Test.** In `test_openai_agents_transactions.py`, `test_call_after_a_cancellation_is_refused` was seen to fail without a fix.
`test_random_cancellations_keep_the_history_and_concurrent_items` and `test_rollback_runs_in_a_worker_that_the_replacement_has_started`
cover it too.

**Cost.** A long-lived task that a replacement has started cannot clear or pop that session if the replacement failed without a clear.

**Failed attempt.** [A write buffer](../attempts/adapter-51-write-buffer.md).
