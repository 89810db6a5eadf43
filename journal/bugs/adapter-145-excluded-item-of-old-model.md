# ADAPTER-145: an excluded item of an old embedding model failed a search

**Found by** a model tester.

**Cause.** The cluster compared the dimensions before the client applied the expiry time, or the filter of a large value.

**Fix.** After that error, the search is repeated with a current time. If it fails again and has a filter, the client scans the namespaces, and ranks the matches itself. A match with other dimensions is still an error.

**Test.** `test_excluded_item_of_another_model_fails_no_search`. The TypeScript store has no TTLs, and refuses a filter that the cluster cannot decide.

**Cost.** The scan reads all items under the prefix, and the embeddings of each match with a call of its own. It restarts for a namespace of over 10,000 items that is written meanwhile.
