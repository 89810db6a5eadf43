# JS-40: a model's compaction through a wrapper deleted a turn

**Found by** a model tester, who wrapped a session in a class with only the five methods of `Session`. The runner then stores a compaction item with `getItems`, `clearSession` and `addItems`,
which deleted a concurrent turn and restored a cleared history.

**Cause.** The clear is the same call as a user's reset ([ADAPTER-92](adapter-92-outdated-cache.md)). The append differs, though: it has a compaction item that the history did not have.

**Fix.** A session object tracks the group versions of its calls without a run context. If another writer has changed the history since its first read, or its last two reads do not both have the
version that a clear deletes, the clear keeps the deleted items in memory. If the next append has a new compaction item, the session stores those items again, and throws `ConflictError`. It refuses
the one clear with which the SDK would then roll back. An accepted summary is stored before any item that was appended after the clear. No caller is inspected.

**Tests.** "... in a wrapper with a queue and only the methods of Session" in `session.test.ts`. They replace two expected failures, one of which required a merge instead of a refusal.

**Cost.** Such a clear reads the items first. A program that reads, sees a change, resets, and then appends a history with another compaction item makes the same calls. Its reset is undone, with an error, and it
has to repeat it or use `replaceItems`. An object that has seen another writer's turn refuses its next compaction once, even if the summary has that turn.

**What remains is ADAPTER-92.** The two calls are not atomic, so a crash between them loses the history; that is an expected failure. The sequence is not recognized if the wrapper uses several session objects,
if other runs read or append through the same object in between, if a codec hides the item type, or with 10,000 items or more.

**Rejected.** More names in the search of the call stack: a queue or a minifier defeats it. A merge in place of the refusal: it would silently undo the reset of the program above.
