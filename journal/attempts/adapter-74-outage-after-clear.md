# ADAPTER-74: an outage after the clear of a compaction loses the history

Found by a model while writing [the undo log](../design/session-undo-log.md). Through a session class of the application, the clear and the
append are two commits, as in 86a5a7f. If the process dies between them, or the cluster refuses both the append and the rollback,
the history is lost. The expected failure `test_outage_after_the_clear_keeps_the_history` shows the second case.

[Deferring the clear](adapter-51-write-buffer.md) has failed. A durable undo log was not tried: it needs a new stored
format, a lease that tells a dead compaction from a running one, and a recovery in every reader.

## Deleting the history with the first append

A prototype deferred only the first clear. It hid the history from the reads of its process, and the first append of the compaction
deleted it in the same commit, if the newest item was unchanged. Appends stayed durable, and no format changed.

1. The first version made 111 of the 9,892 matrix cases worse than on d4c092d2: a background append raced with the final commit of the
   clear, and rollbacks that started with a hidden history repeated it.
2. The second serialized that commit, and made it before a rollback. It had the same counts in all three matrices as the code
   without it, and `test_outage_after_the_clear_keeps_the_history` passed.

It was rejected because a clear that other processes cannot see no longer excludes a second compaction (ADAPTER-83). Two processes
both passed their clear, and the second cleared its replica before its append was refused. Its rollback then left the replica with
the output and the history. The current code and 0880bcf2 leave only the output. Eleven other tests also failed. Most depend on the
number or timing of the commits, but in one the output stayed after an unknown outcome, and in another a later compaction kept an item.

A further attempt needs a stored marker that the clear writes conditionally and that expires, which is a new format. Even then a class
that pops, appends item by item or defers its appends can lose items in a crash.

## Fixed for a subclass that overrides only `get_items`

No code of such a class runs between the clear and the append, so after the check of the input they are one commit.
`test_outage_after_the_first_commit_keeps_the_output` and `test_exceeded_quota_keeps_the_history` were seen to fail before. In a matrix
of class shapes, concurrent writers and failure points, its 31 losses are gone. It now has the costs of a plain session: after
`OutcomeUnknownError` the output may be stored, and, from the code, the output must fit the quota beside the history.

## A subclass with its own `add_items`

A third prototype deferred only an inherited clear. In place of a marker it stored the newest item again, whose new version refuses
a second compaction without a new format. A direct read, a pop or the return of `add_items` committed the deletion.

Losses fell from 124 to 43 of 2,898 cases, but 145 cases had a new defect, 7 of them a loss. Many have one cause: another process
can pop, compact or rewrite a history that is still stored. A class that appends without the context then keeps both outputs, one
that rewrites the group repeats the history, and a cache or mirror stays outdated after the refused append. The behavior of
`add_items` is unknown before it runs, so these classes cannot be excluded. The prototype was rejected.
