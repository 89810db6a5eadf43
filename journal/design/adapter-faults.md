# Faults that users found in the framework adapters

## The problem

The adapters passed the conformance suite and random comparisons with the reference backends, yet 13 of
14 scripts that recreate reports against similar adapters failed. The other one depends on timing. The
comparisons had covered only the public protocols. Both frameworks also look up private hooks on a
backend, and fall back to something weaker without them.

| Case | Before | After |
|---|---|---|
| Appends lost to automatic compaction | 25 of 50 | 0 |
| Items left after a pop with a wrong key | 0 of 5 | 5 |
| 300 concurrent appends, relative to sequential ones (loaded machine) | 2.0 times | 1.0 |
| 100 encrypted documents; 0.77 MB without encryption | 11.50 MB | 0.82 MB |

Before any change, the released adapters wrote seven threads, a store and a session, and the released
binary exported them. That export is the fixture `adapters-1.tar.gz`.

## Session hooks

Searching the SDK for `getattr` on sessions gave `_get_compaction_snapshot`, `_atomic_replace_items`,
`_pop_item_with_validation` and `_windowed_get_items`, all now implemented. `_compaction_scope` is left
out. It would also make a *manual* compaction conditional, but it is meant for branches, and with it the
SDK discards the stored response ID, which breaks `previous_response_id` mode. Manual compaction hands a
backend only the new history and not what it had read, so no backend can keep an append that arrives
during the model call.

An `EncryptedSession` between the compaction wrapper and the backend hides `_atomic_replace_items`, so
`clear_session` is still reached. It therefore keeps a group that has overrides.

## Contention

| Option | Verdict |
|---|---|
| Names with a random suffix and no condition | No conflicts, but a slow writer inserts before items that readers have seen. |
| Merge the waiting appends of a process into one commit | One oversized append would fail the others. |
| A lock for each session and event loop | Chosen: 100 concurrent appends take 100 commits. |
| Random exponential delays | Chosen between processes. |

The unit of a delay is the duration of the failed attempt, so no constant depends on the network. The
bound is 100 attempts and not a time, because a prune of a large thread and an append differ by orders of
magnitude. A session longer than a page is read from its end and checks one object between pages, so
appends no longer restart it.

## The latest checkpoint under clock skew

IDs come from each worker's clock, and every reference saver takes the greatest.

| Option | Verdict |
|---|---|
| Raise the clock of LangGraph's ID generator at each read | It is private state of the whole process, and one bad ID would spread to all threads. |
| The last commit wins | A program that copies a thread in the order of `list`, newest first, would make the oldest checkpoint the latest. |
| A child ranks after its parent | Misses a fork of an old checkpoint by a slow clock. Kept for the order of `list`. |
| A pointer that only graphs update | Chosen. It has no payload, and joins the existing commit and read. |

A run is recognized by LangGraph's runtime key in its config. `update_state` has no such key. The first
rule for it, that the parent is the checkpoint just read, failed its test: for a fork, LangGraph also
reads the latest checkpoint, and does so after it has created the new one. The rule is now that the
timestamp of the checkpoint is later than the first of those reads; both are from the same clock.

## A run on a deleted thread

PostgreSQL stores only the changed channels, which still restores the whole message list. Refusing every
put whose parent is absent would break newest-first copies and runs that overlap a prune. So only graphs
are refused, and a prune leaves a marker that the deletion of the thread removes. Pending writes and the
first checkpoint of a subgraph also carry the history but have no parent, so they depend on the cached
root record. A run that began with nothing stored is exempt, because wrappers that fall back to an old
saver are a common way to migrate.

## Smaller decisions

- A thread with string channel versions keeps strings. Converting them would change what `get_tuple`
  returns for what `put` stored.
- The fingerprint of an item comes from the serializer inside an `EncryptedSerializer`. For another
  serializer with random output it is a pickle, which is only compared.
- Transcripts are one chunk for each checkpoint. An append is one commit, conditional on the absence of
  its chunk; only a creation, a fork or a conflict reads first. 400 random valid and invalid writes give
  the same results and errors as the in-memory saver.
- A refused TTL refresh is logged. Failing the read would lock a tenant out of the data it must delete.
