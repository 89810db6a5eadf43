# ADAPTER-116: writes to other keys starved a store batch of about 5,000 puts

- **Cause:** The puts, their conditions and the index exceeded 10,000 operations, so the commit was conditional on the version of the group.
- **Rule (S5):** A commit of items is never conditional on the group. It has at most 4,000 items, which leaves operations for about 1,000 index pages.
  If it needs more, it deletes the index, which is derived data, and the same call builds a new one.
- **Tests:** `test_full_batch_ignores_the_refresh_of_another_item`, whose cases with TTLs and vectors were strict expected failures, and
  `test_batch_with_too_many_index_pages_ignores_other_writes`, seen to fail without the fix.
- **Cost:** A batch of 4,001 to 5,000 puts is no longer atomic.
- **Rejected:** Splitting after a conflict would make atomicity depend on other writers. A lower limit alone leaves the bug for items with many vectors.
  A limit of 4,990 with the deletion of the index would rebuild it after each batch of a bulk load.
