# Model tester: sessions, namespaces of users and TTLs of the store

All runs used the real SDKs, fake models and five local nodes.

## Failed

- [ADAPTER-181](adapter-181-compaction-of-a-response-removes-later-turns.md) and [ADAPTER-182](adapter-182-subgraph-config-names-no-namespace.md) are fixed, and so is [ADAPTER-132](adapter-132-plaintext-in-encrypted-session.md).
- ADAPTER-183 is open. It is a rest of ADAPTER-163: 21 of 200 random imports with batches of 1 to 6 entries gave a wrong title, leaf or summary. Those that were read had a batch without a `uuid`. The SDK's batches have up to 500 entries.

## Deleted scripts

The redesign deleted 53 scripts and 17 helper files. Against the new sessions:

| Scripts | Result | Now |
|---|---|---|
| 23 | They pass, and test checks that remain. | Restored |
| 2 | They showed ADAPTER-181. | Restored |
| 9 | They pass, and tested false refusals or replays of the deleted inspection. | Deleted |
| 18 | They fail: 17 through a class without the context or the hook, and one with an input filter. The guide names both. | Deleted |
| 1 | It fails with JS-67, which has other expected failures. | Deleted |

The deleted tests were reviewed by their names, and those of `test_openai_agents_summaries.py` in full. The latter tested a promise, and are back as far as arguments can decide it.

## Held

- Three processes made 17,000 appends, pops, clears, restores and compactions during five kills and five pauses of nodes, in one run. No item was lost, repeated or reordered, and none returned after its TTL. No call had an unknown outcome.
- Sessions of the adapters of acfe92bb, in both languages and with up to 27,000 items in Python, were read, cleared and restored before and after `upgrade finalize`. The old Python adapter refuses a marker.
- In 42 combinations of encryption, limits, filters, other writers and `response_id`, a manual compaction drops no fact that `SQLiteSession` keeps. In 14, all by `response_id`, both drop or repeat one.
- With a function as `namespace`, graphs of two users with one thread ID equal those of the in-memory classes in both languages, also after `delete_namespace`.
- A minified bundle that exits between the SDK's clear and append restores all its items.
- Store items with an object TTL, up to 2 MB, are refreshed by `get` and `search`, expire, and leave no group after a sweep.

## Leads

- A cleared session keeps its empty group, and so its ID, after its items have expired.
- A Claude append whose first entry has another parent than the last one took 205 ms in a transcript of 20 MB, instead of 3 ms. Parallel tool calls may do that often.
- MCP-10 was only read, and its existing tests run.
