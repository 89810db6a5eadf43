# JS-19: a compaction by response ID deleted later turns

A model tester appended a turn, or cleared the session, between a response and `runCompaction({ responseId })`. The provider summarized the items up to that response, and the summary replaced all stored items.

A manual compaction now always sends the items that it has read, and replaces exactly those. It does nothing for an empty history. The cost is the upload of the history to the provider.
Recording the newest item of each response was rejected, because `addItems` gets no response ID, and another process may have run the turn.

The SDK's own compaction session could also lose a history through a delegating class, which its constructor check cannot see. `clearSession` and `popItem` now refuse a call whose asynchronous stack has
the SDK's replacement or rollback. The SDK offers no other sign. A bundler that renames methods, or a class that passes the call through a queue of its own, still hides that caller.

The tests are "a manual compaction by response ID" and "the SDK's compaction removes no item through a delegating class" in `session.test.ts`.
