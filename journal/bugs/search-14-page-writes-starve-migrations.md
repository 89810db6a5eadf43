# SEARCH-14: page writes starved the migrations and the erasure of their group

A model tester found it in 95fe88a6. With a slow archive and 50 new documents a second, `move` and `erase` did not end.

**Cause.** Each entry with pages takes a new epoch, which abandons the running attempt, and one came every 2 s.

**Fix.** The page writer waits while its group has a migration, and discards its pages if one has begun during their write.

**Test.** `page_writes_wait_for_a_running_migration`.

**Cost.** New documents get their pages only after the migration.
