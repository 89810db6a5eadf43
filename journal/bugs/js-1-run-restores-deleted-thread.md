# JS-1: a run restored its deleted thread

The saver took the fence of a commit from its cache, which any later read of the thread replaced. A run that had started before a deletion then wrote again:

- With durability `exit`, it restored the deleted messages, also over a new conversation in that thread. With a delta channel, the new conversation read as empty.
- With any durability, a subgraph with `checkpointer: true` stored the deleted state, and the next conversation loaded it.
- Its pending writes created the group again.

The fence now belongs to the run ([`runs.ts`](../../typescript/src/langgraph/runs.ts)), and each commit of the run is conditional on it. LangGraph passes no ID of a run. It does
pass one new `config.metadata` object to all calls of one invocation. [JS-8](js-8-subgraph-of-unknown-run.md) relates subgraphs to their run.

Rejected: requiring the parent of each checkpoint covers neither pending writes nor the first checkpoint of a subgraph. The validation suite allows no extra field in a returned config.

`getDeltaChannelHistory` also returned an empty history for a checkpoint that was deleted after its read. It now throws `ConflictError`. The tests are in `saver-runs.test.ts`.
