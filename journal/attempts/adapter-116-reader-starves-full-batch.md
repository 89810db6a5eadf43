# ADAPTER-116: writes to other keys starve a store batch of about 5,000 puts

- **Found by:** A model tester, with `adapters/ttl_reader_starves_store_batch.py`.
- **Symptom:** Beside 20 TTL refreshes a second of another key, the batch raises `ConflictError` and has no effect.
- **Cause:** Each item needs a put and a condition. If they and the operations on the index and tags exceed 10,000, the commit is conditional on the version of the whole group.
- **Partial fix:** A full batch that does not affect the index omits the condition on the index state, and a commit may have exactly 10,000 operations.
  That suffices for items without vectors and TTLs. The script therefore has a second batch, with TTLs.
- **Open:** The expiry tag needs one more operation, and the index two for each page that the batch changes.
- **Test:** `test_full_batch_ignores_the_refresh_of_another_item`. Its plain case was seen to fail without the fix; those with TTLs and vectors are expected failures.
  `test_full_batch_keeps_the_creation_time_of_a_concurrent_put` guards the remaining conditions.
- **Cost:** A full batch that races with the deletion of its emptied group leaves it without an index state and a marker tag, like a group of format 1.
- **Rejected:** Without the condition of an item, a concurrent put would lose its `created_at` and leave its vector in the index after a deletion.
  Two commits are not atomic. An object that every put but no refresh changes would alter the stored format.
