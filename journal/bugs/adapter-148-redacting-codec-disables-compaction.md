# ADAPTER-148: a redacting codec disabled automatic compaction

**Found by** a model tester.

**Cause.** The SDK compacts only a suffix of the snapshot that the model has seen. The model sees the newest turn before its redaction, so that turn never matched.

**Fix.** With a codec, the snapshot of an automatic compaction ends after the last turn that the model has seen in its stored form. It is marked as incomplete, so the SDK summarizes those items, and not the response with the unredacted text. The later items follow the summary in the same commit.

**Test.** `test_automatic_compaction_keeps_the_turn_that_a_codec_has_redacted`. The TypeScript session has no codecs.

**Cost.** The SDK starts such a compaction at a user message, so earlier items stay. With the explicit mode `previous_response_id` it still skips it.
