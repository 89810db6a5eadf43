# ADAPTER-136: the SDK's retry of an append duplicated entries

**Found by** a model tester. After lost replies, the Claude SDK repeated an `append`, and the entries without a `uuid` appeared twice.

**Cause.** The store treated the retry as a new batch.

**Fix.** After an unknown outcome or a cancellation, the store keeps the digest of the batch and its offset in the trace. If the next batch of that transcript is equal and is found at that offset, it is done. A request ID would not do: a cancelled call has none, and it expires.

**Tests.** `test_retry_after_an_unknown_outcome_duplicates_no_entry`, which now has an entry without a `uuid`.

**Cost.** One more read in such a retry. A retry in another process is still a new batch.
