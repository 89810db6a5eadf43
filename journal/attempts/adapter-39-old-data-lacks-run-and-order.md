# ADAPTER-39: old and migrated data lacks run IDs and order

Found by a model, in a review of earlier fixes. It is open, because the stored data does not determine the result.

- Neither formats 1 and 2 nor the tables of the PostgreSQL and SQLite savers have the run of a pending write. A run
  that only answers an interrupt stores its ID nowhere, so `delete_for_runs` keeps its answer. The expected failure
  `test_deletion_of_a_migrated_run_restores_the_interrupt_that_it_answered` shows that.
- Formats 1 and 2 have no epochs, and a prune, copy or import rewrites object versions. Branches that were written
  under clock skew therefore keep their order by ID, and after an import, a direct `put` that followed the last run
  cannot be told from one that preceded it.

## Second review

Another model checked this argument against the code of 86a5a7f.

- It was wrong for a direct `put` that descends from the checkpoint of the last run: the parent links prove the order. That is fixed.
  If the `put` is on another branch and the object versions are equal, a read logs a warning. `test_direct_put_after_the_last_run` was seen
  to fail without both. Until its next write, a thread of format 2 whose pointer is not its greatest ID costs a read of all records.
- It holds for writes. Even the run of a child checkpoint need not have made them: another run may have stored them and died. Deleting
  them could lose an answer, and a refusal would break documented calls. So `delete_for_runs` logs a warning if a deleted run continued a
  checkpoint with such writes, and the migration names each thread with a pending answer (`test_answers_without_a_run_id_are_reported`).
- Not reported: the call of `delete_for_runs` for a run that only answered, which equals one for an unknown run, and the order of older
  branches under clock skew, whose data equals that of branches without skew.
