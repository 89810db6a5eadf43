# JS-10: the commits of an ended run failed the next run

After an abort, a `break` from a stream or the failure of a parallel node, LangGraph returns while the graph or a subgraph still commits. With the fix of [JS-2](js-2-overlapping-runs-mix-delta-writes.md),
the next run claimed a delta thread at its first write, so any such commit since its read failed it with `ConflictError`. With durability `async`, that affected 12 of 12 resumptions
after a node failure, and 5 of 8 turns after an abort.

A run now claims the scope within its first read, and repeats the read after a conflict. The later run therefore wins, and none of these runs fails. An aborted run claims nothing.
The number of commits of a turn is the same, but the claim now precedes the first node. A node that passes its own config to `getState` starts no run.

With durability `exit`, the first writes of a delta thread belong to an empty checkpoint without delta metadata. A run that continued it claimed nothing, and got the writes of the first run. It now claims it too.

Parallel `Send`s to a delta subgraph with `checkpointer: true` are overlapping runs of one scope, and stay refused.

The tests are in `saver-runs.test.ts`. `saver-graphs.test.ts` compares ordinary graphs with `MemorySaver`.
