# Mechanisms of the LangGraph checkpointer

These are the internal rules and thresholds behind [the manual's page](../../docs/guide/langgraph-checkpointer.md).

| Method | Cost and behavior |
|---|---|
| `put`, `put_writes` | One commit. `put` first reads the parent if that is not cached. After a conflict with another run, or with earlier writes of the task, a read and another commit follow. |
| `get_tuple` | One read, and a second for pending writes, uncached list items and other values over 256 bytes. |
| `get_delta_channel_history` | One read for the ancestors, their writes and the snapshot. More follow for a history of over four tasks a step, one interleaved with forks, or a seed from before the channel became a delta channel. |
| `get_transcript` | For LangGraph's beta `TranscriptChannel`. One read, and one more for each fork that the entries span. |
| `list` | Lazy, and newest first within a thread. Without a thread it goes through all threads in name order, and touches none. |
| `prune` | `keep_latest` keeps the latest checkpoint of each checkpoint namespace, and the ancestors back to the snapshot of each delta channel. An ancestor that loses the history of another delta channel is no longer returned. It also deletes the list items that no kept checkpoint has. |
| `delete_for_runs` | Finds the threads by their [tags](../../docs/reference/api.md#tags), with one listing for each run, and reads no other thread. It also deletes the pending writes of a run, so an interrupt that it answered is open again, except in [old and migrated threads](../../docs/guide/langgraph-checkpointer.md#old-and-migrated-threads). What a delta channel or a resumed task of another run needs stays until that is deleted too, but no such checkpoint is returned. |
| `copy_thread` | [Copies](../../docs/guide/langgraph-checkpointer.md#copy-a-thread) one version of the thread through the client. |

## Rarer cases

- A run in progress keeps the serialized history of its delta and transcript channels in memory, beside the cache.
- A node may change a state value in place and revert it. No checkpoint has that change after the next write to the channel, unless that is a delta or transcript channel.
- `prune` and `delete_for_runs` delete pending writes whose checkpoint is not stored yet, unless they are from a direct `put_writes`. A live worker stores them again with the checkpoint.
- Over a quota, a `delete_for_runs` of 10,000 objects or more is refused for a thread of format 1.
- An interrupted copy of 10,000 objects or more leaves a mark in the fence of the target. Reads, runs and copies from it then fail; `prune`, `delete_for_runs`, `delete_thread` and a listing of all threads work. A worker of an earlier release ignores the mark.
- A thread from another saver keeps its string channel versions.
- The error about several latest checkpoints comes from a run, a read of the latest checkpoint, `list` of that thread, `prune`, `copy_thread` and `delete_for_runs`.
- Groups of format 1 have no tags, so the first `delete_for_runs` or `sweep_ttl` reads and tags them. That write would extend the TTL of a group, so a group with a TTL stays untagged until its next write.
