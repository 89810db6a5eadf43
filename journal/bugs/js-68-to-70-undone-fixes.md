# JS-68 to JS-70: the fixes of JS-65 to JS-67 lost items through wrappers

**Found by** a model tester, in 294 combinations of wrappers and concurrent changes; see [the report](tester-9-last-fixes.md). JS-68 and JS-70 were losses, and JS-69 a wrong answer.

**Cause.** The [fixes](js-65-to-67-clears-of-one-writer.md) took more clears for those of the application, to spare the only writer a refusal. Each such guess also matched a compaction beside another writer.

**Fix.** Those three commits are undone in `typescript/src`, because a refusal is less harmful than a loss. 40 of the 294 combinations failed with them, and none without.

**Tests.** Only the scripts `direct_object_behind_queue_loses_items`, `rewriting_wrapper_hides_turn_during_approval` and `deferred_clear_loses_concurrent_turn`, which `cargo xtask regressions` runs.

**Cost.** JS-65, JS-66 and JS-67 are open again.
