# ADAPTER-134: a refused store batch was partly applied

**Found by** a model tester. A batch moved a document to another namespace, where its embeddings exceeded a limit. It raised `LimitExceededError`, and the document was in neither.

**Cause.** The limits were checked for each commit when it was sent.

**Fix.** The batch runs the validation of the Rust client for all later commits before the first. Any error after an applied commit is `OutcomeUnknownError`.

**Tests.** `test_batch_over_a_limit_changes_nothing` and `test_partly_applied_batch_has_an_unknown_outcome`.

**Cost.** The puts of the later commits of a batch are encoded twice.
