# Tests replaced with the fixes of the TypeScript adapters

| Test | Before | Now | Reason |
|---|---|---|---|
| "a replacement is refused after a concurrent change" | `replaceHistoryWithCompaction` refuses items that are not stored, and deletes the earlier ones. | It covers only `replaceItems`. Two new tests require that the runner's turn is stored, and that a concurrent item remains. | It asserted [JS-3](js-3-compaction-item-loses-turn.md). |

An independent review accepts the replacement. The SDK's `Session` interface permits the append, and its runner passes items that are not stored yet, so the old assertions were wrong.
The new tests require that the concurrent item stays stored, and the refusal by `replaceItems` is unchanged. They missed [JS-12](js-12-automatic-compaction-stops.md).
