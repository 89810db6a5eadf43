# A session compaction is one commit, or it is refused

Nine open bugs, seven of them losses, came from [the undo log](session-undo-log.md), which guessed which calls belonged to a compaction. It also patched four
private methods of the SDK. With openai-agents 0.32.0 compaction raised `ValueError`, because the result of the hook `_read_compaction_items` had gained a field.

## Options

Only the chosen ones were built. The others were rejected from the source of 0.30.0 and 0.32.0.

| Option | Result |
|---|---|
| `_atomic_replace_items` | Rejected. It runs after the model call, and does not learn which version was read. |
| `_compaction_scope` with `_get_compaction_snapshot` | Chosen. With a scope the SDK never clears and appends, and the snapshot precedes the model call, so it can refuse a subclass. The cost: a manual call no longer reuses the last response ID. |
| The group version as the SDK's tail ID | Rejected. A write to another object of the group during each turn would prevent every compaction. The ID is a constant, and the commit has the condition. |
| Trust a hook that arrives through `__getattr__` | Rejected. The commit would bypass the `add_items` of the proxy, for example its encryption. The hook checks each class below the compaction session. |
| Ignore delegating classes, which no hook reaches | Rejected: it reopens the losses. A read whose own call stack shows such a compaction is refused before the model call. |
| Refuse every read with the SDK's limit of 2^31 - 1 | Rejected. Applications may use that limit. It only triggers a search of all tasks and threads, as each deletion does. |
| Match a deletion to a compaction by session ID | Rejected, as in ADAPTER-50. Any deletion is refused while a class of the application is being replaced. |
| Delay such a deletion until the replacement ends | Rejected. After a cancellation, a shielded clear would then run. |
| Refuse the appends of a replacement | Only after a refused deletion, where the SDK's rollback through an emptied cache would store the history twice. After an unseen deletion, the refusal would lose it. |

Two faults of the first version: it reported the tail ID only in reads, so the SDK skipped the automatic compactions of a caching subclass without an error. It also verified a custom
`get_items` by the group version, so the script of ADAPTER-68, whose class writes metadata in each read, never compacted. Both have tests.

## What remains

If no read and no deletion of a compaction reaches a `TiermemSession` of its process while it runs, the session receives the same calls as from an application that clears and appends.
That stays listed as ADAPTER-92. For a caching class with deferred writes it is worse than f5579644, which passes the expected failure
`test_cache_with_deferred_writes_keeps_a_concurrent_item` by its patches. From the code: the search also misses a uvloop loop in another thread that was started without `asyncio.Runner`.

## Costs

Medians in ms of two alternating runs, with items of 500 bytes, a local cluster of f5579644 and a model stub, on a machine that also ran builds.

| Call | Items | f5579644 | Now |
|---|---|---|---|
| Manual compaction | 20 | 5.7, 6.1 | 3.4, 5.4 |
| Manual compaction | 5,000 | 298, 277 | 179, 273 |
| Read of all items | 20 | 0.6, 0.6 | 0.5, 0.7 |
| Read of all items | 5,000 | 50, 64 | 74, 68 |
| Append | 20 | 1.9, 1.6 | 1.4, 2.0 |
| Append | 5,000 | 2.0, 2.5 | 3.3, 2.4 |
| Pop | 20 | 1.8, 1.6 | 1.7, 2.1 |
| Pop beside 1,000 suspended tasks of 10 frames | 5,000 | 1.9, 2.7 | 8.9, 7.0 |

The runs are noisy. The one clear difference is the search of a pop or clear, about 5 µs for each task.

## Framework versions

`constraints.txt` pins the newest versions, and `oldest-frameworks.txt` the oldest, which an overlay directory provides. The tests import `TranscriptChannel`, which LangGraph 1.3.1 lacks, so the oldest
is 1.3.2. All adapter tests passed with both sets. Three files took 211 of 447 s, so the second pass of `cargo xtask test` omits them.

## The lead on cancelled streams and limits

It was not reproduced. `test_openai_agents_runner.py` compares 120 random turns with `SQLiteSession`: tools, approvals, restored states, streams and compactions, with four limits.
With 0.32.0, 1,440 further turns with four points of cancellation had no difference either.

## Later changes

The search of all tasks and threads was [replaced](session-undetectable-compaction.md) after [an independent test](../bugs/tester-session.md).
