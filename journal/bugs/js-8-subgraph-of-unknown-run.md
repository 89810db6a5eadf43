# JS-8: a subgraph was attributed to a later run, or to none

This is the rest of [JS-1](js-1-run-restores-deleted-thread.md). A subgraph found its run by `config.writer`, or else as the latest run with its `config.control`. A node timeout replaces the first,
and runs can share the second. Inside a tool or a `RunnableLambda`, it inherits neither. After a deletion, such a subgraph stored the deleted state in the new thread.

The saver now keeps all root runs of a thread until their configs are garbage collected ([`run-registry.ts`](../../typescript/src/langgraph/run-registry.ts)). The config of a subgraph only narrows that set:
by `writer`, by the abort signal, by `control`, and by the parent checkpoint in `checkpoint_map`. If the remaining runs have different fences, the subgraph fails with `ConflictError`.
That can refuse a valid run of a reused thread ID, until the old runs are collected. The signal comes from a private key of LangGraph; without it, more runs are refused.

Rejected:

- Requiring that the checkpoint in `metadata.parents` is stored. With durability `async` it is stored later, and with `exit` never.
- `AsyncLocalStorage.enterWith` in the first read. A queue of the application can run a subgraph in the context of another run.

The tests are "a subgraph with ... stores no deleted state" and "a subgraph of an unknown run" in `saver-runs.test.ts`.
