# ADAPTER-139: a rerun of the migration dropped the later of two updates

**Found by** a model tester. An item changed in tiermem, and later in the same second in SQLite. The rerun kept the older value, and exited with 0.

**Cause.** It compared whole seconds with exact times, and trusted both clocks.

**Fix.** An item that has changed to different values on both sides is a failure, as a thread is. Without a digest of its last copy, two times in one second are a failure too.

**Tests.** `test_item_that_has_changed_on_both_sides_fails` and `test_first_run_does_not_order_two_items_of_one_second`. `test_rerun_follows_a_restore_of_the_source` and `test_unchanged_item_with_a_future_time_replaces_no_update` let the clock decide such a case, and now require the failure.

**Cost.** The user must put the valid value on both sides.

**The two other cases of the journal.** By the code, the deletion of an expired item already uses the lower bound of TIME-23 (`expiry.has_expired`). A lossy repair at cluster version 5 leaves no trace, so a rerun still only warns of it.

## Without a valid entry

**Cause.** For an item without a ledger entry, or after a restore, the later `updated_at` still won.

**Fix.** A copy has the digest of its source's location in its metadata, which a put drops. Only such an item, or one that the ledger knows, is replaced. Any other pair of different values is a failure.

**Test.** `test_clocks_do_not_order_changes_without_a_valid_entry`.

**Cost.** Copies of earlier releases lack the mark, so without their entry a change in the source fails too. After a restore, so does each item that the application has changed.

**No fix for a repair at cluster version 5.** The ledger, the source and the versions are then exactly those after a deletion in tiermem, which a rerun must leave alone without failing (LM6). The source keeps
the data, and the rerun warns. The expected failure is `test_copy_that_a_repair_of_version_5_has_dropped_is_a_failure`.

A refusal does not help either. The repair may precede an upgrade, and a ledger entry has no cluster version, so the rerun would have to fail for every copy that the application has deleted, in every cluster. Such a
repair cannot be made to leave a trace, because the nodes of version 5 must apply its log entry alike. The warning had named only the application and a TTL as causes; it now names the repair too.
