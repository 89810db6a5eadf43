# ADAPTER-147: a store search failed beyond about 110,000 items

**Found by** a model tester.

**Cause.** It paged by offset, which the cluster limits to 100,000.

**Fix.** A search without a query that reaches this limit scans the namespaces in name order, each at one version, until it has enough matches.

**Test.** `test_search_without_a_query_passes_the_offset_limit`.

**Cost.** Such a search reads the first 110,000 items twice. The scan restarts for a namespace of over 10,000 items that is written meanwhile.
