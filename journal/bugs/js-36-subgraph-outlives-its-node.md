# JS-36: the subgraph of a node that had timed out hid the next turn

A model tester invoked a subgraph with `checkpointer: true` without the config of its node. The node's timeout aborts no signal that such a subgraph has, so it stored a branch after the next turn.

A subgraph now counts as failed once its root has stored the result or the error of its task, has failed at its parent checkpoint, or has finished its step. As any failed run, it then stores nothing after another run has started.
That takes no request. A subgraph that a node starts and does not await is treated in the same way. Nested subgraphs are [JS-42](js-42-nested-subgraph-outlives-node.md).

The tests are "a subgraph that outlives its node" in `saver-runs.test.ts`.
