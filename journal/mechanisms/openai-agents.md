# Mechanisms of the OpenAI Agents sessions

These are the exact rules behind [the manual's page](../../docs/guide/openai-agents.md). [The design](../design/session-removals.md) has the reasons.

## The log

Items and markers are values named by their index, and each change appends. An item is removed if it has a TTL, or if a later marker covers it. A marker has the first covered name in its metadata.
A read goes backward, in pages of 64, 1,024 and 10,000 objects, and jumps over what a marker covers. A marker that removes all items covers the whole log.

| Situation | Commit of a removal |
|---|---|
| Normal | The marker, the new items, and the TTLs of the removed items and of the marker |
| More TTLs than a commit has operations | The same with the first TTLs. Further commits set the others, and that of the marker last. |
| Cluster version 7 | No TTLs |
| Quota or full tier, without new items | Only the TTLs of the items |

An item that a compaction keeps behind its summary is written again, and its old object is deleted. A restore removes the TTLs, and deletes the markers in its last commit.

## A model's compaction item in Python

A run is current if the newest item is the last one that it has read or appended. That ID is kept in its `RunContextWrapper` for each session object, or by the SDK's compaction session.
A current run marks each call that it stores without a result. A batch with the results of earlier calls is current if those calls are marked, and only their results have followed.
A run that is not current omits the compaction items after the last user message of its batch.

## A model's compaction item in TypeScript

Each context has a stack of open runs, with the items that each has seen. A read opens a run, except the one directly before `replaceHistoryWithCompaction` or `clearSession`, and those before a `replace_suffix` transaction or
the results of earlier calls. A write belongs to the innermost run, and ends it if its last item is an assistant message. A call that awaits its approval has the view of its run in its metadata.
