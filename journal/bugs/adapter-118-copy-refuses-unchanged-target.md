# ADAPTER-118: a repeated copy of a pruned source refused an unchanged target

- **Found by:** A model tester, with `adapters/repeated_copy_refuses_unchanged_target.py`.
- **Symptom:** A periodic `copy_thread` raised `ConflictError` after a prune of the source.
- **Cause:** The fix of ADAPTER-113 counted a copied checkpoint that the source had pruned as a turn of the target.
- **Fix:** The fence has the optional metadata field `copy`. A copy that advances the target sets it to `unchanged`, the next commit of a
  writer to `continued`, and a prune or `delete_for_runs` keeps it. Without the field, only ranks and object versions count as evidence of a turn.
- **Test:** `test_periodic_copy_of_a_pruned_source_updates_the_target`, seen to fail without the fix.
- **Cost:** One field in format 3. A part of ADAPTER-113 is open again as ADAPTER-121.
