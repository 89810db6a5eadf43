# ADAPTER-154: a compaction by response ID deleted turns that the response never had

**Found by** a model tester. A history limit hid some items, and `call_model_input_filter` added as many documents. The compaction replaced the hidden items too.

**Cause.** The session compared only the number of items.

**Fix.** It keeps the SDK's digests of the exchange, and refuses unless the stored items, decoded and decrypted, are a subsequence of them. Items that have expired in an `EncryptedSession` are ignored.

**Test.** `test_compaction_of_a_response_compares_the_filtered_input`.

**Cost.** A compaction by response ID is also refused after a filter that only rewrites an item. The session uses three more internal functions of the SDK, and `EncryptedSession._unwrap`.
