# JS-65 to JS-67: a TypeScript session failed its only writer

**Found by** a model tester, who compared conversations with `MemorySession`, also bundled and minified. They were regressions of the fixes of [JS-55 to JS-60](js-55-to-60-one-rule-for-clears.md) and [JS-62](js-61-to-64-views-of-runs.md).

**They are open.** The fixes below caused [two losses and a wrong answer](js-68-to-70-undone-fixes.md), so they were undone, together with their tests in `session-runs.test.ts`. The scripts are the expected failures.

| Bug | Cause | Undone fix |
|---|---|---|
| JS-65 | Within a run, only the path `agents-core` in the call stack showed that the application clears. A bundle has no such path. | The clear is also the application's if the runner uses the object directly, or if the caller is an `addItems`, whose name a minifier keeps. |
| JS-66 | Each clear below the runner's replacement counted as the runner's, also that of a wrapper that trims in `addItems`. | A clear within an `addItems` is never the runner's. If it precedes the append of the summary, it is applied only if the summary covers all stored items. If the run has seen them, the calls that the wrapper stores again get a new view. |
| JS-67 | No commit extended a view that a nested run shares, so the nested summary counted as that of another writer. | The commit of a model's summary extends that view. |

An object counts as used directly until a run appends a call or a result without a context. A clear with the view of an input or of a pending call is still checked, so an object that also serves a wrapper with a queue loses no appended item.

**Tests of the undone fixes.** In `session-runs.test.ts`: "with one writer, the model input equals that of MemorySession", and "an object that the runner has used directly loses no item behind a queue".

**Cost of the undone fixes.**

- As with `MemorySession`, the summary of the outer run hides the turn of a nested run that has compacted. That turn stays stored. A nested turn without a summary still follows the outer reply.
- If a queue or a bundler hides the caller, a read and a clear within a trace are still refused once on an object that the runner has not used directly. These are the calls of a run that resumes after a rejection.
- If one object stores a pending call, and another one, which has served a run directly, resumes it through a queue after a rejection, and another writer has cleared the history meanwhile, the compaction replaces the new history. That belongs to ADAPTER-92.
- With a bundled SDK, a read and a clear within a trace are refused once if the history has an abandoned call with later items.

**Failed attempts.** The span does not identify the caller: without tracing, a tool has the span of its agent, and an interrupted run stores its items without a span.
Counting each append within a run as seen deleted an item that a tool had appended behind a queue.
