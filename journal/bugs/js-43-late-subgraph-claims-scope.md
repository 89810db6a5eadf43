# JS-43: a node that had timed out started its subgraph after the next turn

**Found by** a model tester.

**Cause.** The subgraph claimed its scope afresh, so it was not overlapped, and replaced the question of the next turn.

**Fix.** Before a subgraph claims a shared scope, or stores a branch, it reads the owner of its root. It fails with `ConflictError` if that has changed, and the root has failed, has delta channels, or has ended the task. The claim is conditional on that read.

**Test.** "a node that has ended changes no later turn" in `saver-runs.test.ts`.

**Cost.** One more read for a subgraph with `checkpointer: true`, or one that resumes. A subgraph that a node does not await is refused too, if it starts in such a scope after the next run.
