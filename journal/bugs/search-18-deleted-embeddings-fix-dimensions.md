# SEARCH-18: embeddings that a range deletion had removed still fixed the dimension count

A model tester found it in 95fe88a6. A commit that deleted 600 embeddings by a range, and put one of another length, was always refused.

**Cause.** Hidden documents stay in `counts_by_dimension` until they are collected.

**Fix.** Before it refuses a mix in a group with pending range deletions, the commit scans the visible objects for two lengths. It needs cluster version 7, because it changes the effect of an entry.

**Test.** `only_visible_embeddings_restrict_the_dimension_count`.

**Cost.** Such a commit visits up to 16,384 rows. Beyond those, it is `UNAVAILABLE` until the ranges are collected. If it deletes the ranges itself, it is still refused, and the message says to delete them first.

**Second fix.** The scan skips the ranges that the commit itself has deleted, because it knows what it has put there (`many_embeddings_that_a_commit_deletes_do_not_restrict_its_dimension_count`).
The refusal remains if over 16,384 other objects stay in the group; `search/many_deleted_embeddings_block_new_dimensions` shows that.
