# JS-42: the subgraph of a timed-out node in another subgraph hid the next turn

**Found by** a model tester.

**Cause.** Only the root was observed, and it sees neither the steps nor the tasks of the subgraph in between.

**Fix.** A subgraph also knows the runs of its root in the enclosing namespace. It has outlived its task once each of them has ended that task, or has outlived its own.

**Test.** "a subgraph that outlives a node of another one" in `saver-runs.test.ts`.

**Cost.** A root keeps a small record of each subgraph until it is collected.
