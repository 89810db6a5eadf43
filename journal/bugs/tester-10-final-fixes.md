# A model tester on the fixes of JS-76 and ADAPTER-168 (4d6411c3 and 10259c61)

## ADAPTER-169 | loss | In Python, a new streamed run stores a model's compaction item unchecked if the same response hands off with nested history, so that it restores a cleared history or hides a concurrent message. A regression.

**Promise.** openai-agents.md: that item "is stored only if no other writer, such as a tool, has changed the history since the read of the run".

**Trigger.** `Runner.run_streamed` on a plain `TiermemSession`, with `nest_handoff_history=True`, a history mapper, or an input filter that moves the new items into the input. One response has a compaction item and a handoff,
and another writer clears or appends meanwhile. It needs no approval, resumption, wrapper or fault.

**Cause.** `_list_input_items` (`python/tiermem/_session_callers.py:252`) looks for the model's output in `state._model_responses`. By the SDK's code, a new streamed run sets `_original_input` at the handoff (`run_loop.py:2247`),
and appends the turn before it adds the response to the state. The item therefore still counts as the application's input.

**Earlier builds.** A regression of the fix of ADAPTER-167 (aa272c1d), which 10259c61 has not fixed completely. The script passes on 1ef33200, edc3b276 and daf8de03, and fails on bcf4939f, 527edafd and 10259c61.

**Fix to try.** Also count the run items of the append that are no `InputItem` as the model's output. With `fix-python.patch` the script passes. Of 1,296 streamed combinations it corrects the 144 wrong ones and changes no other; the test suite was not run.

Script: python/streamed_handoff_stores_unchecked_compaction_item (deterministic)

## JS-77 | loss | If a TypeScript wrapper class without `acceptsRunContext` repeats failed calls from a timer, the SDK's rollback of a refused compaction deletes a concurrent message or restores a cleared history. In this scenario a regression.

**Promise.** TS6: processes can share a session, and a delayed commit never replaces later data.

**Trigger.** The wrapper repeats `addItems` and `clearSession` after `ConflictError` from a `setTimeout` callback, without a queue. Two overlapping runs compact, so the append of the slower one is refused in each attempt.
During the backoff, another object appends a message, or clears. The run fails with `ConflictError`, and the acknowledged message is deleted, or the cleared items are stored again. A retry loop with `await`, and `p-retry` 7, are not affected.

**Cause.** The append now fails for good, so the SDK rolls back. `decideClear` refuses the clear of that rollback by its call stack. The repeated clear has no such stack, and counts as the application's confirmation
(`typescript/src/openai-agents/replacement-guard.ts:147`). The SDK then appends its old snapshot. ADAPTER-92 also comes from a hidden stack, but here the session has recognized the compaction and its rollback.

**Earlier builds.** The script passes on 527edafd, where the second append succeeds and no rollback starts. That append hid the turn of the faster run instead (JS-76), so a revert is no remedy. The rule of line 147 is older than 4d6411c3.

**Fix to try.** Before line 147: `if (run?.compaction && this.#lastCall === "refusal") return "refuse";`. The script passes with that line in the compiled package; the test suite was not run.
Within the same `withTrace`, it would also refuse the application's own repeated clear on that object.

Script: typescript/retried_rollback_reverts_concurrent_change (deterministic)

## Other changes of behavior

- If a wrapper repeats the append after an `OutcomeUnknownError` whose commit took effect (a slow `fsync`), the run now fails with `SessionReconciliationRecoveryError`, also with one writer. Its turn is stored once, and nothing is lost.
  Before, the run succeeded, stored the turn twice, and hid a concurrent message. errors.md allows that repetition only with the same request ID. This ran once on each build, with and without another writer.
- A retrying wrapper no longer bypasses the conservative refusals. 14 conversations that had been correct without an error now have one. Of the 2 that were examined, one had a concurrent clear, and one several pending calls.
- In Python, a deserialized run now omits a model's compaction item after a nested handoff even without another writer, as openai-agents.md says.

## What held

All runs compare the packages of 527edafd with those of the two commits, on the server of 527edafd.

| Run | Count | Result |
|---|---|---|
| Random TypeScript conversations through 11 kinds of session | 6,643 | No new lost or restored message, and 86 improved. The 2 new duplicates also occur through a wrapper without retries, in conversations that were already wrong. |
| 8 wrappers with different retries, beside 5 kinds of change by another writer, streamed and not | 160 | Only the wrapper that repeats its clear from a timer deleted an item (JS-77). |
| A repeated append after `UnavailableError`, with all nodes paused | 2 | Both succeeded, and the concurrent message is no longer hidden. |
| Python runs that were streamed, cancelled, resumed, deserialized or handed off, compared with `SQLiteSession` | 3,929 | No item was lost or repeated, and every compaction item of the input was stored. 499 improved. The remaining unchecked items are ADAPTER-169. |

## Leads

- A Python run that is resumed after a failed append was not run, nor was `fix-python.patch` with it.
- The Python runs used no `EncryptedSession`, and not the oldest supported SDK.
- No load with killed or partitioned nodes ran, because both commits change only adapters.
