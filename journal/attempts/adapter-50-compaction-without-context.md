# ADAPTER-50: a session class that drops the context hides the calls of a compaction

Found by a model while fixing ADAPTER-46. A class that passes calls to a queue or thread pool without the caller's `contextvars` context
is matched only by session ID. If it changes the ID too, its clear has no condition and can delete a concurrent item. With the same ID no
item is lost, but a rollback keeps encrypted output, and restores the history after another clear of the same process during the replacement.

Matching every session of the process was rejected: it would refuse unrelated clears, and such a refusal would suppress a needed rollback.
A second clear cannot be told from a retry, after which the rollback is needed. The expected failures are in `test_openai_agents_dispatch.py`.

The fix of ADAPTER-51 cannot refuse such calls, because one of them may be another writer's. A clear that outlives a cancellation can
therefore still empty the session (expected failures in `test_openai_agents_transactions.py`). The fix of ADAPTER-59 adds
one case: a subclass reads in the context, clears through another instance outside it, and fails before its `clear_session` returns.
Its expected failure is `test_rollback_undoes_its_own_clear_outside_the_context[False]`.

## With the undo log

[The undo log](../design/session-undo-log.md) also checks pops without the context, and matches a session in an attribute of the class. If a
class that also reads without the context is cancelled before its clear arrives, the next deletion is refused once. Their tests
were seen to fail before.

Three losses remain, with the earlier expected failures. A session with another ID that is no attribute is not matched. A subclass
that clears through another instance makes the calls of ADAPTER-59. A queued clear of a class that reads in the context equals an
ordinary clear after a cancellation. Also, transformed appends count as foreign, so a rollback keeps or repeats them, and a class
that deletes them again can be refused.

## Compared with 86a5a7f

86a5a7f passes two of the expected failures, and for each it fails a test that makes the same calls and expects the opposite result.

| Passes only on 86a5a7f | Fails only on 86a5a7f |
|---|---|
| `test_rollback_undoes_its_own_clear_outside_the_context[False]` | `test_rollback_keeps_a_concurrent_clear[True]` |
| `test_class_can_clear_without_a_session` with `objects` | `test_replacement_yields_to_that_of_another_process` |
