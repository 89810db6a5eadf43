# JS-51: through a wrapper, the retry of a refused resumption deleted a concurrent turn

**Found by** a model tester. A regression of the fix of JS-47.

**Cause.** A call without a mark counted as current, and all items with its version as its batch. An undone clear and `replaceItems` store the whole history with one version.

**Fix.** A current call stores the view of its run, as with a run context. A resumption is accepted only if that view covers every stored item. An undone clear removes the views.

**Tests.** "keeps a concurrent item through a wrapper after a retry" and "... after replaceItems" in `session.test.ts`.

**Cost.** An append of a pending call reads the whole history. Through a wrapper, the compaction of a resumed run is refused if an earlier release or `replaceItems` has stored its call.

**Open: JS-57.** A retry with the `RunState` object that has failed, instead of a deserialized one, appends no result. Its calls equal those of a new run, and its compaction deletes the concurrent item.
Refusing while the history ends with such a result would refuse every new run that compacts, and one more append would defeat it.
