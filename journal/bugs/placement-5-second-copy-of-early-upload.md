# PLACEMENT-5: `warm_copy_count=2` skips payloads that were uploaded early

**Found by** a model tester. With no migration pending and one node down, 7 of 40 reads needed the archive.

**Cause.** A payload with a wrong number of warm copies was due like a fresh one, `upload_delay` after its commit.

**Fix.** It is due at once. Its bytes no longer count as an upload, so its job does not wait for a larger pack.

**Cost.** None.

**Test.** `payload_that_was_uploaded_early_follows_the_warm_copy_count_at_once`, seen to fail without the fix.
