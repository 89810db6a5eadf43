# JS-12: automatic compactions stopped after a compaction item

Since [JS-3](js-3-compaction-item-loses-turn.md), the items before a compaction item of the model stay stored. The SDK skips an automatic compaction if the model has not seen all items, so it skipped all later ones.

An automatic compaction now replaces only the items from the newest compaction item on. The test is "automatic compactions continue" in `session.test.ts`.
