# JS-71 and JS-72: through a wrapper, a run gets the view of another run

**Found by** the table in `session-wrappers.test.ts`, which was written for [JS-68 to JS-70](js-68-to-70-undone-fixes.md). Each case needs a wrapper without `acceptsRunContext`.
A model's summary hides an acknowledged message, or deletes it behind a queue.

**They are open.** The fixes below, of 18c63400, [caused regressions and were undone](js-73-to-75-undone-fixes.md).

| Bug | Cause | Undone fix |
|---|---|---|
| JS-71 | After the clear of a wrapper that trims or rewrites the history, each pending call in the next append gets a view of that whole append, also the call of another run. | A new call got a view only if its run had seen all deleted items. An old call got one only if its stored view had them all, and only results followed it. |
| JS-71 | If that append has an old summary, it counts as a compaction, and the items since the previous read are stored twice. That needs only one writer. | They were not added within an append of the runner. |
| JS-72 | After a rejection, the run gets the view of the oldest pending call, which can have items that a later one lacks. | It got the intersection of the views of all pending calls. |
| JS-72 | A commit through the same object discards the input of a run, which then gets the view of another run's pending call, or of a read by the application. | While the object had a model input whose run had not appended, neither was used. The read before a refused clear did not override a pending call. |

**What is fixed.** If the append starts with a copy of the deleted model input, from its summary on, `takeReplacement` does not add the items since the previous read again. A wrapper that changes or omits an item after the summary still repeats them.

**Tests.** "a wrapper that stores a summary again after a read and an append repeats no item" fails on 1ef33200. The expected failures are 24 of the table's 88 tests, and most of "the pending call of another run". There is no script.

## What those fixes left

In 9,000 random scenarios with up to three concurrent changes, 409 broke the invariant on 1ef33200, and 61 on 18c63400. Each of the 61 has a pending call of another run, and those that were examined are of two kinds.

- While a run awaits a rejection, another writer clears or compacts, and another run stops for an approval. The first run then makes the calls that the second would make after a rejection. Its summary hides that turn, or restores the history.
  6 of the 61 were new, all of this kind: through a trimming or rewriting wrapper, JS-66 refuses them.
- Behind a queue, no read is known as a model input, so a commit through the same object still left a run with the view of another run's call.
