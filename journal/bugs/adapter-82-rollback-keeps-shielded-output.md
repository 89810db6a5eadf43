# ADAPTER-82: a rollback kept the output of a shielded append

**Found by** a model tester. A class below `EncryptedSession` used `asyncio.shield`, and a cancellation left the output beside the
history.

**Cause.** The envelopes were not the requested objects, and their task was still running, so it counted as a worker.

**Fix.** Envelopes are decrypted and compared with the output. The task of an append with the length of the output is examined again
after the running writes have ended.

**Test.** `test_rollback_removes_the_output_of_a_shielded_append`, seen to fail without the fix.

**Cost.** It uses the private methods `_unwrap` and `_encrypt_items` of `EncryptedSession`.
