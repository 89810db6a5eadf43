# ADAPTER-67: a refused compaction empties a replica session

Found by a model tester. Comparing versions in the SDK's read before the replacement, and refusing before any write, made the script
pass. It was not kept: six cases of `test_refused_compaction_keeps_the_changes_of_another_writer` failed, because they expect an item
that the test adds just before the rollback.
