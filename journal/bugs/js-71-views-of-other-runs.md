# JS-71 and JS-72: through a wrapper, a run gets the view of another run

**Found by** the table in `session-wrappers.test.ts`, which was written for [JS-68 to JS-70](js-68-to-70-undone-fixes.md). Each case needs a wrapper without `acceptsRunContext`.
A model's summary hides an acknowledged message, or deletes it behind a queue.

**They are partly fixed**, [by refusals](#refusals). The fixes below, of 18c63400, [caused regressions and were undone](js-73-to-75-undone-fixes.md).

| Bug | Cause | Undone fix |
|---|---|---|
| JS-71 | After the clear of a wrapper that trims or rewrites the history, each pending call in the next append gets a view of that whole append, also the call of another run. | A new call got a view only if its run had seen all deleted items. An old call got one only if its stored view had them all, and only results followed it. |
| JS-71 | If that append has an old summary, it counts as a compaction, and the items since the previous read are stored twice. That needs only one writer. | They were not added within an append of the runner. |
| JS-72 | After a rejection, the run gets the view of the oldest pending call, which can have items that a later one lacks. | It got the intersection of the views of all pending calls. |
| JS-72 | A commit through the same object discards the input of a run, which then gets the view of another run's pending call, or of a read by the application. | While the object had a model input whose run had not appended, neither was used. The read before a refused clear did not override a pending call. |

**What is fixed.** If the append starts with a copy of the deleted model input, from its summary on, `takeReplacement` does not add the items since the previous read again. A wrapper that changes or omits an item after the summary still repeats them.

**Tests.** "a wrapper that stores a summary again after a read and an append repeats no item" fails on 1ef33200. 17 tests of the table and "a new run compacts after the refusal of a run whose view is uncertain" fail without the refusals. The expected failures are 7 of the table's 88 tests, and most of "the pending call of another run". There is no script.

## Refusals

Both rules only withhold a view, so that the compaction throws `ConflictError`.

- JS-71: after a clear within a wrapper's `addItems`, a pending call in a batch with a summary gets a valid view only if its run had seen all deleted items and, for an old call, only results were added behind it.
  Otherwise it gets an invalid view. Without any view, `restorePendingView` could use that of a later call.
- JS-72: the view of the oldest pending call is not used if it has an item that the view of another pending call lacks.

| Scenarios, run on both builds | Lost, restored or repeated a message before | Now |
|---|---|---|
| 2,376 of the table | 64 | 24 |
| 4,933 random ones with up to three concurrent changes | 220 | 167 |

No scenario is new. In one, the refusal leaves a duplicate of JS-66 in the model input, which the summary had hidden along with two messages.
306 random conversations of one writer, with failed runs, abandoned approvals and trims, had the same results through plain, delegating, deferring and queued sessions.

**Cost.** Such a clear reads the history. Two of the random scenarios were correct before, and are refused now. Through a trimming wrapper, one writer can be refused if the model compacts after a second approval in one run.
Behind a queue, an append through a rewriting wrapper during an approval can fail the resumed run. A refused call stays pending as in [JS-75](js-73-to-75-undone-fixes.md), until another compaction succeeds.

**Not tried, because each would refuse a single writer.**

| Remaining case | Refusal | What else it would refuse |
|---|---|---|
| A queued wrapper rewrites the call of another run. | Invalidate that call's view too. | Each resumed run after one abandoned approval, because the clear is decided with the oldest view. |
| A commit through a shared object discards a run's input. | Use no other view after that. | A rejection after a failed run, whose calls are the same. |

## What the undone fixes left

In 9,000 random scenarios with up to three concurrent changes, 409 broke the invariant on 1ef33200, and 61 on 18c63400. Each of the 61 has a pending call of another run, and those that were examined are of two kinds.

- While a run awaits a rejection, another writer clears or compacts, and another run stops for an approval. The first run then makes the calls that the second would make after a rejection. Its summary hides that turn, or restores the history.
  6 of the 61 were new, all of this kind: through a trimming or rewriting wrapper, JS-66 refuses them.
- Behind a queue, no read is known as a model input, so a commit through the same object still left a run with the view of another run's call.
