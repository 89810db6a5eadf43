# JS-29: differences from the in-memory classes

All three cases stay open, with their expected failures.

- **A reused thread ID.** With durability `exit`, the config of a subgraph behind a tool has nothing that identifies its root ([JS-8](js-8-subgraph-of-unknown-run.md)). Accepting it could restore a deleted thread.
- **A `Buffer` in a list.** `MemorySaver` returns `{ type: "Buffer", data }` on LangGraph.js 1.0.0 and 1.8.3, so equality with it would mean that the bytes no longer return as bytes.
- **The filter `{field: {}}`.** `InMemoryStore` reads it as an empty set of operators. The guide promises the filters of the cluster, and a change would make released programs select more items.
