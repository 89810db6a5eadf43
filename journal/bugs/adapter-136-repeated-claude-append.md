# ADAPTER-136: the SDK's retry of an append duplicated entries

**Found by** a model tester. After lost replies, the Claude SDK repeated an `append`, and the entries without a `uuid` appeared twice.

**Cause.** The store treated the retry as a new batch.

**Fix.** After an unknown outcome or a cancellation, the store keeps the digest of the batch and its offset in the trace. If the next batch of that transcript is equal and is found at that offset, it is done. A request ID would not do: a cancelled call has none, and it expires.

**Tests.** `test_retry_after_an_unknown_outcome_duplicates_no_entry`, which now has an entry without a `uuid`.

**Cost.** One more read in such a retry. A retry in another process is still a new batch.

## A retry in another process

**Fix.** A `uuid` identifies an entry, so a batch with one that equals an earlier batch is a retry. `load` omits its entries without a `uuid`. That also repairs stored transcripts.

**Tests.** `test_retry_by_another_store_duplicates_no_entry`. The test above had required the duplicate at its end, and now repeats only an entry without a `uuid`.

**No fix for a batch without any `uuid`.** It equals a deliberate second batch, which the SDK's contract requires to be stored. That case is an expected failure. A repetition in other batches, as by
`import_session_to_store`, is not recognized either, and the summary of a session still folds a late retry.
