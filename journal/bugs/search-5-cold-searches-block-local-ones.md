# SEARCH-5: searches of archived groups blocked those of local groups

The closing check of c8bf7d13 found it, and a model tester showed in 95fe88a6 that it affects other tenants too. While the archive was down, local searches waited for over 9 s or were refused.

**Cause.** A search kept its `call_memory` and its `search_memory` while it waited for the archive.

**Fix.** Before its first fetch from the archive, a search moves both to the new resource `archive_search_memory`. Merely releasing them would leave the memory of waiting searches without a bound.

**Test.** `searches_that_wait_for_the_archive_hold_no_memory_of_local_ones`.

**Cost.** A node can use another 256 MiB, or up to 512 MiB with many tenants. Searches of archived groups beyond that wait for up to 10 s.
