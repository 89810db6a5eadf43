# Review of the fixes of JS-65 to JS-67, ADAPTER-162 and ERASE-52

A model tester ran 1ac1a985. The three finds are regressions: on 32c8d912, each scenario fails with `ConflictError` and keeps all items. 95fe88a6 has all three.
Each needs a wrapper without `acceptsRunContext`. The scripts share `_wrapper_writers.mjs`. Lines are those of `typescript/src/openai-agents/`.

## JS-68 | loss | Behind a queue, a model's compaction deletes concurrent items without an error if the session object has also served a run directly.

**Promise.** TS6 and typescript.md: a clear that may be a compaction behind a queue "throws `ConflictError`, and deletes nothing". The journal of JS-65: "an object that also serves a wrapper with a queue loses no appended item".

**Trigger.** An object serves one run directly, and another through a queue. During the model call of the latter, anything commits through the same object, such as an append or the direct run itself.
The model compacts. That item and those of other clients are deleted. If a clear precedes the commit, the summary restores the cleared history. No approval is needed, so this is not the listed remainder of ADAPTER-92.

**Cause.** `recordCommit` (replacement-guard.ts:78) resets `#input`, so `view` is undefined. `isDirect = this.hasRunContext && !view` (line 123) takes the unknown view for a direct run, and the clear deletes all items.
`hasRunContext` also turns off `isOutdated` and `hasLaterItems`. 3da70ed5 refuses the clear.

**Fix to try.** Count a clear as direct only if its own trace has made a call with a run context, or keep a flag for an input read without a context that commits do not reset.

Script: typescript/direct_object_behind_queue_loses_items (deterministic)

## JS-69 | wrong answer | Through a wrapper that rewrites the history in addItems, the summary of a resumed run hides a turn that was stored while it awaited an approval.

**Promise.** typescript.md: "Items that another writer has appended during the run move behind that turn. [...] This includes the time in which a run waits for the approval of a tool."

**Trigger.** The wrapper is that of the test "if addItems rewrites", with one session object for each run. Run A stops for an approval. Run B stores a turn. A resumes, and its model compacts.
No call fails. The turn of B stays stored, but precedes a summary that lacks it, so no later model input has it.

**Cause.** 70ac9a9a. B has seen all items, so its clear gets the replacement `EMPTY_VIEW` (replacement-guard.ts:129 and 142). session.ts:240 then gives every call of `findResumableIds(items)` a new view of the whole batch,
also the call of A, which has not seen the turn of B. On 3da70ed5, the turn of B is deleted.

**Fix to try.** Attach the new view only to calls that this run has made or resumed. Other calls get none, so their run fails with `ConflictError`.

Script: typescript/rewriting_wrapper_hides_turn_during_approval (deterministic)

## JS-70 | loss | If a wrapper defers the runner's clear to its next addItems, a model's compaction deletes a concurrent turn without an error.

**Promise.** TS6 and typescript.md: a clear whose call stack shows that the runner compacts "deletes nothing". The journal of JS-66: a clear that precedes the append of the summary "is applied only if the summary covers all stored items".

**Trigger.** The wrapper's `clearSession` sets a flag, and its `addItems` clears and appends. Two runs overlap on one session object, and the model of the first compacts. The turn of the second is deleted.
If the object has also served a run directly, the append of another client is deleted too, and the clear of another client is undone.

**Cause.** 4968b7da. `isWithinAppend` (replacement-guard.ts:112) makes the clear the application's. `needsView` (line 129) is false exactly if the view does not cover the items, so the clear deletes them,
and line 135 drops the version from which later items would follow the summary. 3da70ed5 refuses the clear.

**Fix to try.** Below `replaceSessionItemsWithRecovery`, treat a clear within `addItems` as the application's only after the runner's own clear has arrived (`run.clearAction`). Before that, skip it.

Script: typescript/deferred_clear_loses_concurrent_turn (deterministic)

## Strictness of the changed tests, compared with 3da70ed5

This is from reading them; the suites were not run.

- Stricter: the script of JS-55 (exact items, and a scenario through the runner), and "keeps a concurrent item if a read after the clear returns items", which was an expected failure. Its `toThrow()` accepts any error.
- Weaker: the script of JS-47 ignores the items before the first summary, so a duplicate or a loss there passes. It could compare the exact list.
- Weaker: the second round of "a reset after a concurrent append" had to succeed at once, and now requires one refusal. Both weaker checks are listed as replaced.
- 532f86d0, 70ac9a9a, 1ac1a985 and ca991508 only add checks.
- Gap: "an object that the runner has used directly loses no item behind a queue" appends only through another object (JS-68), and "if addItems ..." has no second writer (JS-69, JS-70).

## What held

- TypeScript: 294 combinations of 7 wrappers, 7 concurrent changes, an earlier direct run or none, and a change during the model call, an approval or a rejection. The check: the next model input has the concurrent item and no cleared one.
  All 168 held for a plain session and for a delegating, a trimming and a rewriting wrapper on one object. 40 others failed: 5 with a queue (JS-68), 22 with a deferred clear (JS-70), and 13 with a rewriting wrapper behind a queue. None failed on 32c8d912.
- Python: 80 resumptions of a live state, after an append, a clear, pops or another run, also with a reused or copied context. The compaction item was stored exactly if there was no other writer.
- ERASE-52, on a development build with ca991508: splits, backups, a killed node, erasures of an object, a group and a namespace, and a restore. No log of the 10 nodes or the archive service had a name,
  plain or with each byte increased by 1, as text, hexadecimal or a byte list. The log level was the default.

## Leads

- The 13 failures of a rewriting wrapper behind a queue all have a direct run on the same object, and were not analyzed. One needs only an append of another client during an approval. Check them after the fixes.
- Not run: nested compactions (JS-67) with a second writer, two parallel nested runs that both compact, streamed runs, a bundled SDK, SERVER-28, automatic splits, and failed backups.
