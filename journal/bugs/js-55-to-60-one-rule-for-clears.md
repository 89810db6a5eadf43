# JS-55 to JS-60: one rule for the SDK's compaction through a wrapper

**Found by** model testers ([report](tester-8-last-clients.md)). Each was a consequence of the fixes of JS-40, JS-47, JS-48, JS-51 and JS-53.

**Cause.** Through a class without `acceptsRunContext`, the SDK compacts with `getItems`, `clearSession` and `addItems`. The session applied the clear, and guessed from the later calls whether to undo it.
A wrong guess lost items (JS-55, JS-57, JS-59), undid a reset (JS-56) or failed the only writer (JS-60). JS-58 needed no wrapper: after a rejection the runner appends no result, so the view of the run was never restored.

## Fix

A clear is decided before any change, and is final ([`replacement-guard.ts`](../../typescript/src/openai-agents/replacement-guard.ts)). The undo, the copy of the deleted items and the second kind of stored view are gone.

| Evidence | Decision |
|---|---|
| The call stack has the runner's replacement. That holds for each wrapper that awaits its session. | Nothing is deleted. The append inserts the compaction item as in a run with a context, in one commit. So neither a crash nor a wrong view can delete an item, which closes ADAPTER-92 for such wrappers. |
| The stack is hidden, and the object has read in the current trace of the SDK. A promise queue keeps that trace. | The clear is applied only if the run has seen exactly the stored items. |
| Outside a run, the calls could be those of `OpenAIResponsesCompactionSession` behind a queue. | The clear is applied only if no other object has written. |
| Anything else, including a repetition of a refused clear without a read, which the SDK never makes | The clear is applied. |

Outside a run, `getItems`, `addItems`, `getItems` and `clearSession` are both a reset by the only writer and a compaction that lacks a concurrent append through the same object. The clear is applied. If the very next call
appends a compaction item, the items appended between the two reads are stored after it.

A run that has not read its input resumes a stored call, and has the view of that call. With a run context, the approvals of the context select the call (JS-58).
A failed compaction also no longer replaces the view of its context, with which a retry of the same `RunState` restored a cleared history.
If the application encrypts whole items, no call is recognizable. A resumed run then counts as having seen all items, as after an approval in [JS-35](js-35-resumed-run-restores-history.md).

## Tests

`session-runs.test.ts` has a case for each bug, for a direct session, a delegating wrapper and a wrapper with a queue. Its two randomized tests run the SDK's runner with approvals, rejections, streaming, tracing,
and live and serialized states. With one writer, the model input must equal that of `MemorySession`, without an error. With a second writer, each acknowledged message must reach the next model call, and no cleared one.
CI runs 4 seeds. With `TIERMEM_TEST_SEED_COUNT=300`, they passed on an in-memory stand-in for the group.
They also found an older bug of a direct session: after a concurrent clear, the items of a run replaced the cleared ones in its view by name, so its compaction restored them.

| Replaced | Why |
|---|---|
| The script of JS-55 | It omitted the SDK's second read, so its calls up to the clear were those of the script of JS-56, with the opposite expectation. |
| The script of JS-47 | It compares the items from the compaction item on, because the earlier ones now stay. |
| "a reset after a concurrent append stays in effect" | Its second round made the calls of a compaction from the SDK's cache. The new tests also cover JS-56, and the refusal below. |
| "keeps an item that is appended through the same object", for the SDK's compaction session behind a queue | It required the undo and an error. It now requires the item after the summary. |

## Cost

- An application's clear is refused once, with `ConflictError`, if the runner has never used the object directly, the object has read twice (or cleared and read), and another object has written meanwhile.
  These are the calls of JS-39. So is a clear that follows a read within a trace, if a queue hides its caller and no earlier read has the stored items.
- Through a wrapper without a queue, the items before a compaction item stay stored, as OA10 says for a direct session.
- A program that makes those five calls itself gets these items again after its summary, without an error. Before, it got `ConflictError`, and its clear was undone.
- Each `getItems` captures its call stack. If a minifier renames the functions of the SDK, each wrapper counts as one with a queue.
- The source has not become shorter.

## What remains of ADAPTER-92 in TypeScript

It needs a wrapper that hides the call stack. In each row, a correct program makes the same calls on the same data, so no rule can serve both.

| Loss | The program with the same calls |
|---|---|
| A crash or an outage after the clear loses the history. | A reset, which must be durable. |
| A new object reads, and then serves a run that resumes after a rejection. The compaction deletes an item that was appended during the interruption. | A new run after an abandoned tool call. |
| Concurrent runs share the object, so one can be judged by the read of another. | One run, and a read by the application. |
| The wrapper encrypts whole items, and another writer appends while a run awaits an approval. | The same without that writer. |
| The wrapper retries a refused clear, or uses several session objects. | A repeated reset, or one by a new object. |

The first two rows are expected failures. Without a queue, the third and fourth delete nothing, but can leave an item before the compaction item, where the model does not get it.

**Rejected.** Refusing every wrapper breaks programs of 95fe88a6 with one writer, and misses queues. Deleting only the seen items leaves items after a reset without an error.
