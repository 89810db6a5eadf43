# JS-71 and JS-72: through a wrapper, a run got the view of another run

**Found by** the table in `session-wrappers.test.ts`, which was written for [JS-68 to JS-70](js-68-to-70-undone-fixes.md). 24 of its 88 tests fail on 1ef33200. Each case needs a wrapper without `acceptsRunContext`.
A model's summary hid an acknowledged message, or deleted it behind a queue.

| Bug | Cause | Fix |
|---|---|---|
| JS-71 | After the clear of a wrapper that trims or rewrites the history, each pending call in the next append got a view of that whole append, also the call of another run. | `findRewrittenIds` gives a new call a view only if its run has seen all deleted items. An old call gets one only if its stored view had them all, and only results follow it. |
| JS-71 | If that append had an old summary, it counted as a compaction, and the items since the previous read were stored twice. That needs only one writer. | They are not added to a copy of the deleted model input, or within an append of the runner. |
| JS-72 | After a rejection, the run got the view of the oldest pending call, which can have items that a later one lacks. | It gets the intersection of the views of all pending calls. |
| JS-72 | A commit through the same object discarded the input of a run, which then got the view of another run's pending call, or of a read by the application. | While the object has a model input whose run has not appended, neither is used. The read before a refused clear does not override a pending call. |

**Tests.** That table, "appends through a ... wrapper repeat no item", and "the pending call of another run".

**Cost.** With one writer, each failed run on a long-lived wrapper makes one later compaction after a rejection fail with `ConflictError`. Those are also the calls of two overlapping runs. `getSessionId` does not tell them apart: the runner does not call it after a rejection.

## What remains of JS-72

In 9,000 random scenarios with up to three concurrent changes, 409 broke the invariant before these fixes and those of JS-66, and 61 after them. Each of the 61 has a pending call of another run, and those that were examined are of two kinds.

- While a run awaits a rejection, another writer clears or compacts, and another run stops for an approval. The first run then makes the calls that the second would make after a rejection. Its summary hides that turn, or restores the history. This is an expected failure.
  6 of the 61 are new, all of this kind: through a trimming or rewriting wrapper, JS-66 had refused them.
- Behind a queue, no read is known as a model input, so a commit through the same object still leaves a run with the view of another run's call.
