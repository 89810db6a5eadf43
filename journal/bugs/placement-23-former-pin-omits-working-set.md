# PLACEMENT-23: a large group that once had an archive pin returned without its working set

- **Found by:** A model tester of the fix of [PLACEMENT-18](placement-18-unpinned-group-stays-archived.md), which caused it.
- **Cause:** The request for a restoration outlives the pin, and ruled out the selective return.
- **Fix:** After a pin or a move, a touch returns the working set first. The next job serves the request.
- **Tests:** `large_group_with_a_former_archive_pin_returns_with_its_working_set`; `history/former_archive_pin_omits_working_set`.
  The old object in the test of PLACEMENT-18 is now a large blob, because the working set rightly brings back an old state or a small blob.
- **Cost:** Such a return, and a prefetch of a large group that was moved to the archive, take two migrations.
