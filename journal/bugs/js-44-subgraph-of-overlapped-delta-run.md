# JS-44: the subgraph of an overlapped delta run replaced the question of the later run

**Found by** a model tester.

**Cause.** No commit of a subgraph depended on the owner of its root, although that root was bound to fail.

**Fix.** That of [JS-43](js-43-late-subgraph-claims-scope.md). It also covers a subgraph that had started before the later run.

**Test.** "a node that is in an overlapped delta run changes no later turn" in `saver-runs.test.ts`.

**Cost.** That of JS-43. What such a subgraph stores before the later run enters it stays, as after any failed run.
