# ADAPTER-45: a subgraph below one without a checkpointer is not fenced

**Found by** a model tester, with `adapters/shared_run_control_unfences_nested_subgraph.py`. Runs shared a `RunControl`, and the
nested subgraph of an old run wrote a deleted conversation into the new thread.

**Cause.** A subgraph looked for its writer only in the run of its direct parent. A graph with `checkpointer=False` never calls the
saver, so the lookup fell back on the `RunControl`, which by then led to the writer of the new run.

**Fix.** The lookup follows all enclosing runs, up to the first that has called the saver. It has no measurable cost.

**Test.** `test_subgraph_of_an_old_run_is_fenced_with_a_shared_run_control` with `is_nested`, which failed without the fix.
