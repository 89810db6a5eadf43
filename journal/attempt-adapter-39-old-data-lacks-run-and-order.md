# ADAPTER-39: old and migrated data lacks run IDs and order

Found by a model, in a review of earlier fixes. It is open, because the stored data does not determine the result.

- Neither formats 1 and 2 nor the tables of the PostgreSQL and SQLite savers have the run of a pending write. A run
  that only answers an interrupt stores its ID nowhere, so `delete_for_runs` keeps its answer. The expected failure
  `test_deletion_of_a_migrated_run_restores_the_interrupt_that_it_answered` shows that.
- Formats 1 and 2 have no epochs, and a prune, copy or import rewrites object versions. Branches that were written
  under clock skew therefore keep their order by ID, and after an import, a direct `put` that followed the last run
  cannot be told from one that preceded it.
