# SEARCH-30: a group that was searched before `upgrade finalize` got no index

- **Found by:** A model tester, with `search/finalize_leaves_searched_group_without_index.py`.
- **Cause:** The page writer does nothing at version 6, and a search scheduled it only if the cached layout was outdated.
- **Fix:** Searches of an unchanged group with unpaged documents schedule it every 10 s. That also covers documents that have been promoted since.
- **Test:** `group_that_is_searched_before_and_after_the_upgrade_gets_pages`.
- **Cost:** While a searched group has 64 or more documents that cannot be paged, their rows are scanned every 10 s.
