# CLIENT-15: a retry is refused if it passes a file in place of bytes

**Found by** the check of recorded histories, as a regression of the first fix of CLIENT-14. The retry of an applied commit was told
that it "was not applied, and needs a new request ID".

**Cause.** The client sorted the puts of bytes before those of files, so the type of a value changed the digest of the request.

**Fix.** Puts keep the caller's order, as in 86a5a7f.

**Test.** `test_retry_may_pass_a_file_in_place_of_bytes`.
