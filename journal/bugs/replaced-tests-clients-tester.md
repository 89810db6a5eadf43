# Tests replaced with the fixes of the TypeScript adapters

| Test | Before | Now | Reason |
|---|---|---|---|
| "a replacement is refused after a concurrent change" | `replaceHistoryWithCompaction` refuses items that are not stored, and deletes the earlier ones. | It covers only `replaceItems`. Two new tests require that the runner's turn is stored, and that a concurrent item remains. | It asserted [JS-3](js-3-compaction-item-loses-turn.md). |
