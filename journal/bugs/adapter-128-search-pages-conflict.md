# ADAPTER-128: a store search of several pages conflicts under constant writes

A search for over 10,000 items took several calls, and started again after each commit between them. f5579644 then read the whole group in one call.

**Fix.** The `limit` of a search may be 100,000, which the store uses after a conflict. Only hits above that count or the 64 MiB of a response still need several calls.

**Test.** `test_search_sees_whole_batches[1000]`, which failed with pages of two items.
