# JS-68 to JS-70: the fixes of JS-65 to JS-67 lost items through wrappers

**Found by** a model tester, in 294 combinations of wrappers and concurrent changes; see [the report](tester-9-last-fixes.md). JS-68 and JS-70 were losses, and JS-69 a wrong answer.

**Cause.** The first fixes of [JS-65 to JS-67](js-65-to-67-clears-of-one-writer.md) took more clears for those of the application, to spare the only writer a refusal. Each such guess also matched a compaction beside another writer.

**Fix.** Those three commits are undone in `typescript/src`, because a refusal is less harmful than a loss. 40 of the 294 combinations failed with them, and none without.

**Tests.** "a compaction through a ... session" in `session-wrappers.test.ts` combines 8 wrappers, 11 concurrent changes, 3 earlier turns, 5 moments, and one or two session objects. On the source of 1ac1a985, 55 of its 88 tests fail, including those of the queued, the rewriting and the deferring wrapper. 24 of them are expected failures of [JS-71 and JS-72](js-71-views-of-other-runs.md).
There are also the scripts `direct_object_behind_queue_loses_items`, `rewriting_wrapper_hides_turn_during_approval` and `deferred_clear_loses_concurrent_turn`, which `cargo xtask regressions` runs.

**Cost.** JS-65, JS-66 and JS-67 are open. Their second fixes [were undone too](js-73-to-75-undone-fixes.md).
