# ADAPTER-142: a writer starved a filtered search of large documents

**Found by** a model tester.

**Cause.** The cluster selects each large value. Over 64 MiB of them need several pages, and any commit between two restarted the search.

**Fix.** If the values do not fit in one page, and a commit intervenes, the search asks for the hits without values. It reads those separately, and caches them by object version. A result needs every hit at the version of one search, so a retry reads only what has changed.

**Test.** `test_writer_does_not_starve_a_search_of_large_values`. The TypeScript store sends one page.

**Cost.** Writes to the large items themselves still cause retries, and so does any write if the descriptions and attributes of the hits exceed one page.
