# ADAPTER-109: after an unknown outcome, a rollback lost items if the output repeated one

- **Found by:** A model, in a matrix of session classes. `adapters/unknown_outcome_loses_repeated_item.py` shows it with paused nodes.
- **Symptom:** The output started with the first item of the history, and its append timed out. The rollback then stored the window
  or the truncated view of the class instead of the history.
- **Cause:** The puts of a commit with an unknown version were matched by name and data. They also matched the deleted item with that
  index, which thus counted as output and not as history.
- **Fix:** Such a put matches only an item that is newer than the history and all earlier deletions.
- **Test:** `test_unknown_outcome_keeps_an_item_that_the_output_repeats`, seen to fail without the fix. None of 5,972 matrix cases is worse.
- **Cost:** None.
