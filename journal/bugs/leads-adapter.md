# Leads of the section ADAPTER

Both were bugs, and both tests were seen to fail without their fix.

- **A clear through a wrapper fails with another error than `ConflictError`.** The SDK's rollback popped the items of other writers, and
  after a failed `add_items` it cleared them. The fix of ADAPTER-46 covers both. Test: `test_rollback_keeps_a_concurrent_item`.
- **A read between two runs of a migration refreshes a TTL.** A deletion in the source then became a failure. The refresh now counts as a
  change only after the source's expiry time, when a sweep may have removed an item that is still in use in tiermem. Test:
  `test_ttl_refresh_outlives_an_expiry_in_the_source_but_no_deletion`. An item that changes during its deletion is now a named failure too;
  that has no test.

Two leads of a later model tester:

- **A session of the SDK shares its ID with a `TiermemSession`.** A refused clear of the latter suppressed the rollback of the former.
  A compaction of a storage class of the SDK no longer matches by ID; one of an application's class still does (ADAPTER-50). Test:
  `test_sdk_session_with_the_same_id_keeps_its_rollback`, seen to fail without the fix.
- **The address of a session omitted the tenant.** It now includes the client's credential arguments. Test:
  `test_sessions_of_different_tenants_have_different_addresses`. No cluster with two tenants was run.

The leads about LangGraph in `open-leads.md`:

- **A migration may miss a restore or an accepted loss.** It did; see `bugs/migration-misses-dropped-writes.md`.
- **A rerun refuses a source whose only thread has been continued and pruned.** It does, and loses nothing: no checkpoint shows that the source is the same.
  It exits with 1 and names the remedy, which works (`test_pruned_source_without_a_copied_checkpoint_is_refused`).
- **Do the adapters patch LangGraph?** No; `test_adapters_patch_no_module_or_class` compares all attributes. They do read private names: the config keys `__pregel_*`
  and the types of delta and transcript channels.
