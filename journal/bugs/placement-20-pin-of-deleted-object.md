# PLACEMENT-20: the pin of a deleted object refused a move

- **Found by:** A model tester of 95fe88a6.
- **Cause:** A group counts the targets of the objects that a large range deletion hides until they are collected.
- **Fix:** In a group with targets of objects or kinds, the calls of [PLACEMENT-19](placement-19-outdated-namespace-pin.md) wait for the collection of the deletions that precede them. Later deletions do not prolong the wait.
- **Rejected:** `UNAVAILABLE` in place of the false `LIMIT_EXCEEDED`. A replica stores that refusal, so an old log entry would change its effect.
- **Tests:** `targets_of_deleted_objects_refuse_no_call`; `history/pin_of_deleted_object_refuses_move`.
- **Cost:** The wait, which includes the earlier entries of the garbage queue of the shard.
