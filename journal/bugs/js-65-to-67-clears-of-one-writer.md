# JS-65 to JS-67: a TypeScript session failed its only writer

**Found by** a model tester, who compared conversations with `MemorySession`, also bundled and minified. They were regressions of the fixes of [JS-55 to JS-60](js-55-to-60-one-rule-for-clears.md) and [JS-62](js-61-to-64-views-of-runs.md).

**They are open.** The fixes below, of 18c63400, [caused regressions and were undone](js-73-to-75-undone-fixes.md).

| Bug | Cause | Undone fix |
|---|---|---|
| JS-65 | Within a run, only the path `agents-core` in the call stack showed that the application clears. A bundle has no such path. | The names of the SDK's functions for a tool call and an append show it too. Without a bundler, each such stack also has the path, so no other clear is applied. |
| JS-66 | The runner's clear deletes nothing, so a wrapper read the old items and stored them again. Its own clear counted as a second one of the runner. | Until the runner's append returns, the wrapper's reads omit the kept items. Its clear before the summary is skipped too. One after the summary is applied only if the group version is that of its read. A call that it stores again keeps a view ([JS-71](js-71-views-of-other-runs.md)). |
| JS-67 | No commit extended a view that a nested run shares, so the nested summary counted as that of another writer. | The commit of a nested run's summary extends that view. That of the agent that has started the nested run does not. |

**Tests.** The four scripts show the bugs. In `session-wrappers.test.ts` and `session-runs.test.ts`, the tests that start with their IDs are expected failures.

**What those fixes left.** Each case is a refusal that deletes nothing.

- JS-65: if a minifier or a queue hides the caller, a read and a clear within a run or a trace are refused once. These are the calls of a run that resumes behind a queue, after a rejection and a concurrent clear. In any bundle, the same held for `withTrace`, an input guardrail and `instructions`.
- JS-67: through a wrapper without `acceptsRunContext`, nothing relates a nested run to its caller.

**Earlier attempts.** 4968b7da, 70ac9a9a and 1ac1a985 took a clear for the application's if the object had served a run directly, or if any `addItems` made it. That caused [two losses and a wrong answer](js-68-to-70-undone-fixes.md).
The span does not identify the caller of a clear: without tracing, a tool has the span of its agent, and an interrupted run stores its items without a span.
Counting each append within a run as seen deleted an item that a tool had appended behind a queue.
