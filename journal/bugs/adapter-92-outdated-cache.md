# ADAPTER-92: an outdated cache

In f5579644: A compaction that reads from the cache of a session class can delete another writer's item, if the cache differs from the stored items or the class hides its session.

Such a compaction is now [refused before any change](../design/session-atomic-compaction.md). Seen to fail on f5579644, which does not refuse it: `test_outdated_cache_of_a_subclass_is_refused` and `test_class_with_indirect_reads_is_refused_before_any_change`.
A delegating class whose reads and deletion both miss the session cannot be refused, and stays listed as ADAPTER-92.

A cache that is filled by a read through the compaction session is now refused at that read (`test_read_that_fills_a_cache_with_deferred_writes_is_refused`, seen to fail for automatic
compactions). [No rule can close the rest](../design/session-undetectable-compaction.md).

## Deferred deletions

The argument in that entry assumes that a class may flush a user's reset. Giving that up closes the bug for session classes, by one rule:
a class may delete only within its own `clear_session` or `pop_item`, where the caller is known. The checks also run when a method is called, and not only
when it is awaited, because a class can store the coroutine.

| Option | Result |
|---|---|
| Refuse only while the compaction session is on the heap | Rejected. A program that creates it for one `Runner.run` has dropped it before its flush. |
| Refuse every `clear_session` without an option | Rejected. It breaks the `Session` protocol for all programs, and those that set the option keep the loss. |
| Refuse a class's deletion outside those two methods | **Chosen.** It also refuses a flush of a real reset, and a trim within `add_items`; both can use `replace_items`. |

The two expected failures now pass, and `test_flush_of_a_finished_compaction_is_refused` is new. The first has a stricter assertion, and the second expects the refusal.
`test_rollbacks_of_overlapping_refusals_repeat_no_item` got a second class, so that its refusal still arrives in another task.

Not covered: code outside any session class, such as a free function or another process, that calls `clear_session` for a compaction. That is the plain call
with which an application deletes a session, and f5579644 could not tell it apart across processes either.

A model tester broke the first version, which accepted either method for either call: a `pop_item` that flushes first replayed the clear. A clear now needs the class's own
`clear_session`. A class that records its clear as single pops, and replays them within its own `pop_item`, is still not recognized; it is an expected failure, so the bug stays listed.

## Replayed pops, and what remains

The rule is now that a class deletes no more than its own caller requested: anything while its `clear_session` runs, and one item for each call of its `pop_item`. That closes the replayed pops.
It also refuses a class that pops a whole turn in one call, after the first item. The method may run in any task, which closes ADAPTER-127.

`test_pop_does_not_flush_the_pops_of_a_compaction` required the newest item to survive a pop, which only a refusal of the first pop satisfies. It now appends one more item first, and compares the whole history.
That is weaker in one respect, as [its review](tester-replaced-tests.md) says: the requested pop takes effect, but its caller gets the refusal instead of the item.

The last case has no fix, not even a refusal. The most likely form is a service with a `TiermemSession`, and a client whose session class calls that service and is compacted by the SDK.
No code of tiermem runs in the client. If `clear_session` were refused, the service would implement its endpoint with whichever call can delete a session, and lose the same items.
The case stays listed, with `test_replay_outside_the_class_keeps_a_concurrent_item` as its expected failure.
