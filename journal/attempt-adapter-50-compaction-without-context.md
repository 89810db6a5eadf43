# ADAPTER-50: a session class that drops the context hides the calls of a compaction

Found by a model while fixing ADAPTER-46. A class that passes calls to a queue or thread pool without the caller's `contextvars` context
is matched only by session ID. If it changes the ID too, its clear has no condition and can delete a concurrent item. With the same ID no
item is lost, but a rollback keeps encrypted output, and restores the history after another clear of the same process during the replacement.

Matching every session of the process was rejected: it would refuse unrelated clears, and such a refusal would suppress a needed rollback.
A second clear cannot be told from a retry, after which the rollback is needed. The expected failures are in `test_openai_agents_dispatch.py`.

The transaction of ADAPTER-51 cannot include such calls: one of them may be another writer's, which would be acknowledged and then discarded.
Refusing them would fail every compaction through such a class. They therefore commit at once, and a clear that outlives a cancellation can
still empty the session. The transaction adds one case: if a class clears in the context, but adds copies of the items outside it, a rollback
duplicates the history. Skipping the rollback would instead empty a mirror in another store. Both are expected failures in
`test_openai_agents_transactions.py`.
