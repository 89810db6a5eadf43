# CLIENT-22: a slow pipe fails a large upload

**Found by** a model tester. After 70 MiB, a pipe delivered 500 B/s, and the upload failed after 600 s. 86a5a7f fails too.

**Cause.** The clients waited for a whole MiB before they sent a part, so the node saw an idle stream.

**Fix.** Rust sends a part at most 1 s after its first byte. Python reads an `io.BufferedReader` with `read1`, so a fast pipe
costs more, smaller parts. Other Python files decide themselves when `read` returns.

**Test.** `slow_reader_yields_partial_chunks` and `test_upload_does_not_wait_for_a_whole_chunk_of_a_pipe`, both seen to fail
without the fix.
