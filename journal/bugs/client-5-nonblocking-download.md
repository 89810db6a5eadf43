# CLIENT-5: a download to a non-blocking file drops data

**Found by** a model tester. A pipe received 655,360 of 8,388,608 bytes, and `download` returned.

**Cause.** A `write` that returns `None` counted as complete. For `io.RawIOBase` it means that nothing was written.

**Fix.** That case raises `BlockingIOError`, as a buffered file does.

**Test.** `test_download_to_a_full_nonblocking_pipe_fails`.
