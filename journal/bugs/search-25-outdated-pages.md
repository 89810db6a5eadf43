# SEARCH-25: outdated pages made a search of many archived groups time out

- **Found by:** A model tester of the fixes to search.
- **Symptom:** After the upgrade, a search of 200 small groups took over 10 s instead of 1.7 s. A regression of SEARCH-8 and 9.
- **Cause:** Rebuilding a stored page was estimated at 16 MiB, so a window had two groups, and the windows waited for the archive in turn.
- **Fix:** The estimate is at most the size of the group.
- **Tests:** `outdated_pages_of_small_groups_are_rebuilt_in_one_window`; `search/outdated_pages_slow_namespace_search`.
- **Cost:** None.
