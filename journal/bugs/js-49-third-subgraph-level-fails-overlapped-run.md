# JS-49: at the third subgraph level, an overlapped run failed

**Found by** a model tester. A regression of the fix of [JS-42](js-42-nested-subgraph-outlives-node.md).

**Cause.** The longest key of `checkpoint_map` counted as the parent. With `checkpointer: true` a namespace has no task IDs, so it can be shorter than that of its own parent.

**Fix.** The parent is the key with the most levels.

**Test.** "overlapping runs both finish a subgraph at the third level" in `saver-runs.test.ts`.

**Cost.** None.
