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
