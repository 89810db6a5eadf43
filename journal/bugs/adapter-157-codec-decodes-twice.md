# ADAPTER-157: a compaction decoded each stored value twice

**Found by** a model tester, as a regression of the check of a summary's coverage. With a codec that changes its argument, each run failed once a compaction was due.

**Cause.** The snapshot and the check passed the same parsed values to `decode`.

**Fix.** Both pass a deep copy.

**Test.** `test_compaction_passes_no_decoded_value_to_the_codec`. No tester has tried the fix.

**Cost.** Two copies of the items for each compaction.
