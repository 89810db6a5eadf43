# SEARCH-8: concurrent searches exhausted the memory of a node

A model tester found it in 95fe88a6. 128 searches of documents with many embeddings, or of groups with one photo each, took a node beyond 3 GiB within seconds.

**Cause.** A search reserved 1 MiB and 1 KiB for each hit. It fetched up to 256 candidates without a reservation, and each slice of fields kept its whole payload.

**Fix.** `SearchMemory` holds all reservations of a search. Each batch of candidates or hits has at most 16 MiB of payloads, and waits for that buffer. Small parts are copied. Open groups, candidates, metadata keys and page builds
are charged. `PageBuilder` keeps the distinct terms of a document in one buffer, in place of a string for each token.

**Test.** `search_reserves_the_payloads_of_its_candidates_and_hits`.

**Cost.** Searches of large objects wait for `search_memory`. A search without stored pages builds about half as many at a time. One of over 100,000 groups can exceed `call_memory` by itself, and is then refused.

**Limit.** The temporary memory of one step, such as the parsed attributes of one document, is bounded only by the 16 steps that run at a time.
