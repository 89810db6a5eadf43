# ADAPTER-121: a copy hides turns of a target without a copy state

- **Found by:** Analysis of the fix of ADAPTER-118. The script is `adapters/copy_hides_turns_of_format_2_target.py`.
- **Symptom:** If all checkpoints of the source are newer than those of the target, the source becomes the latest state. The old checkpoints stay stored.
- **Cause:** Without a copy state in the fence, an own turn can be indistinguishable from a copied one that the source has pruned.
- **Attempt:** A refusal of all such copies broke periodic copies of a pruned source (ADAPTER-118).
- **Test:** `test_copy_of_a_pruned_source_hides_no_turn_of_a_target_without_copy_state`, expected to fail.
