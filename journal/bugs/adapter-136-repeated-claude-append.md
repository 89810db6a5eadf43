# ADAPTER-136: the SDK's retry of an append duplicated entries

**Found by** a model tester. After lost replies, the Claude SDK repeated an `append`, and the entries without a `uuid` appeared twice.

**Cause.** The store treated the retry as a new batch.

**Fix.** After an unknown outcome or a cancellation, the store keeps the digest of the batch and its offset in the trace. If the next batch of that transcript is equal and is found at that offset, it is done. A request ID would not do: a cancelled call has none, and it expires.

**Tests.** `test_retry_after_an_unknown_outcome_duplicates_no_entry`, which now has an entry without a `uuid`.

**Cost.** One more read in such a retry. A retry in another process is still a new batch.

## A retry in another process

**Fix.** A `uuid` identifies an entry, so a batch with one that equals an earlier batch is a retry. `load` omits its entries without a `uuid`. That also repairs stored transcripts.

**Tests.** `test_retry_by_another_store_duplicates_no_entry`. The test above had required the duplicate at its end, and now repeats only an entry without a `uuid`.

## A repetition in other batches

`import_session_to_store` repeats a whole transcript with other batch boundaries, which duplicated each entry without a `uuid`.

**Fix.** If an entry with a `uuid` is repeated, `load` compares the neighbors of its two copies, and merges the equal ones without a `uuid`. The last title or tag wins, so if an import has filled a gap, the merged
entries take the position of their last copy. That also repairs stored transcripts.

**Test.** `test_repetition_in_other_batches_duplicates_no_entry`. For 20,000 random short transcripts, an import in one batch gave no duplicate unless a batch had been dropped. With gaps and with batches of
one to four entries, some duplicates remained, but no entry was lost, and the last title stayed the same.

**Cost.** The comparison runs in each `load` of a transcript with repetitions.

**No fix for an entry without such a neighbor**, as in a batch without any `uuid`. It equals a deliberate second entry, which the SDK's contract requires to be stored "without dedup", and `append` has no
argument that identifies a call. A refusal would reject each title that a user sets twice. That case is an expected failure. The summary of a session still folds a late retry.
