# ADAPTER-51 to 53: buffering the writes of a compaction failed

In 401cb085, a clear in the context of a replacement began a transaction, which buffered the later calls and committed after the last.
That fixed the three bugs, but a model tester found four regressions against 86a5a7f, ADAPTER-55 to 58. A session class may rely on a write
being durable when it returns: for its locks, its caches and the order of its writes to several sessions. The SDK relies on it too.
The buffer was removed. The tenant in a session's address, the rule for a shared ID and the tests were kept.

Three tests depended on the buffer:

- `test_rollback_keeps_a_concurrent_item` has its earlier form again: an item added after the clear precedes the restored history.
- `test_random_cancellations_keep_the_history_and_concurrent_items` required the opposite order, and 15 of 30 seeds failed without the buffer.
  It now accepts the history or the output at any index among the concurrent items, which is weaker. It still requires each item exactly
  once, a contiguous history, and the order of each writer. Its seeds, timing and workload are unchanged.
- `test_rollback_that_adds_copies_without_the_context_duplicates_nothing` is no longer an expected failure.
