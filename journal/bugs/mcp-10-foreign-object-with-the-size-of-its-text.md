# MCP-10: listings showed a foreign object with the size of its text

**Cause.** `list_memories` and `search_memories` compared only the size of the data with the searchable text.

**Fix.** All tools use one check, which compares the data. A listing reads the data beside the search fields, and a search makes one more read for each 25 hits.

**Test.** `test_foreign_object_with_the_size_of_its_text_is_skipped`.
