# SEARCH-37: searches with a high `limit` refused the large commits of their tenant

**Found by** a model tester in 3da70ed5 and 95fe88a6. Beside 32 callers with `limit=100_000` and one hit, no commit of 400 kB succeeded.

**Cause.** A search reserved 1 KiB for each unit of `offset + limit`, whatever the size of its groups, so four of them filled `call_memory`. A commit does not wait
for that resource, and had the same share as the waiting searches, which took each released permit.

**Fix.** Large commits have their own share of `call_memory`, as streams have, so no queue of searches or reads keeps them out. A search with a depth above 1,024 first counts
the documents of its groups, releases its memory, and then waits for the rankings of at most that many.

**Test.** `large_commit_passes_the_searches_and_streams_of_its_tenant` and `search_reserves_rankings_only_for_existing_documents`.

**Cost.** Such a search confirms a second snapshot, lists its groups twice, and may wait twice. A tenant can hold three shares of `call_memory` instead of two, within
the same hard limit.
