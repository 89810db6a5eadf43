# ADAPTER-121 and 122: `copy_thread` hid turns of its target

- **Cause:** The copy merged two histories, and guessed from ranks, writes and object versions which side had continued. A prune removes that evidence.
- **Rule (S2):** The target is empty, or its fence names the ID and the incarnation of the source. Any commit of a writer clears that name. Otherwise the call raises
  `ConflictError`, unless `overwrite=True` replaces the target under a new incarnation. `_divergence.py` and the comparison of writes are deleted.
- **ADAPTER-123 is not fixed.** A draft needs `overwrite=True` to replace its original, now also without a prune.
- **Format:** Unchanged. The name is a new value of the fence's field `copy`, which a worker of f5579644 replaces by `continued` at its first commit.
- **Tests:** `test_langgraph_copies.py`. That of ADAPTER-121 was a strict expected failure, and `test_unchanged_copy_of_an_unproven_source_is_refused` was seen to fail without the fix.

| An earlier copy has checkpoints that the source has pruned | Verdict |
|---|---|
| Delete them | A program that copies to an archive thread and then prunes the source would silently lose its history. |
| Refuse | That is ADAPTER-118 again. |
| Keep them if they precede the source; refuse a later one, or a child of a checkpoint of the source | Chosen. For each object of the source, the source wins, so no writes are compared. |

The target is read before the source, and both again after a conflict, since a delayed copy could otherwise replace a later one.

**Cost:** An update rewrites all records and writes of the copy, and not only the new ones. A retried copy whose target has continued raises an error; it used to do nothing.
