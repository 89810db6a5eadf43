# SEARCH-16: a document that was overwritten often failed each slow search

A model tester found it in 95fe88a6. With an archive latency of 1 s and an overwrite every 100 ms, all searches were `UNAVAILABLE`.

**Cause.** The snapshot had the payload without locations, and the replica had forgotten its copy by the time of the fetch.

**Fix.** A search copies the locations of the attached payloads of its shard with its snapshot, as a backup does.

**Test.** `slow_search_returns_a_document_that_is_overwritten_meanwhile`.

**Cost.** With over 256 attached payloads, only a search that has restarted once makes the copy.
