# ADAPTER-119: a copy of a pruned source hid an answer of the target

- **Found by:** A model tester, with `adapters/repeated_copy_of_pruned_source_hides_answer.py`.
- **Symptom:** Both threads answered an interrupt. After a prune of the source and a copy, the target had the answer of the source.
- **Cause:** The copy compared only the writes of checkpoints that both threads had.
- **Fix:** It refuses a target in the copy state `continued` (see ADAPTER-118) with writes on a latest checkpoint that the source lacks.
- **Test:** `test_copy_of_a_pruned_source_hides_no_answer_of_the_target`, seen to fail without the fix.
- **Cost:** The copy is also refused if the pruned answer was equal. Targets without a copy state remain affected (ADAPTER-121).
