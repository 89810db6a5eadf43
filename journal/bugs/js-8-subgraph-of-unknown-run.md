# JS-8: a subgraph can be attributed to a later run (open)

This is the rest of [JS-1](js-1-run-restores-deleted-thread.md). A node with a `timeout` wraps `config.writer`, so its subgraph finds its run only by `config.control`. If the application passes one
`RunControl` to several runs, that is the latest run of the thread. After a deletion and a new run, the subgraph of the old run therefore stores its state in the new thread.
The old run still fails. The state is visible only if the subgraph has `checkpointer: true`, or through `list`.

No other object of the config identifies the run, and the saver does not change LangGraph's objects. `saver-runs.test.ts` has the expected failure.
