# JS-54: an overlapped run failed below a subgraph node with a numeric name

**Found by** a model tester. A regression of the fix of JS-49.

**Cause.** The namespace `1` counted as a call counter, so it had the depth of the root, which won the tie and counted as the parent.

**Fix.** The segment count orders namespaces of equal depth.

**Test.** "overlapping runs both finish a subgraph below a node with a numeric name" in `saver-runs.test.ts`.

**Cost.** None.
