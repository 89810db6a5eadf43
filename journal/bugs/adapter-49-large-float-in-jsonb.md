# ADAPTER-49: a PostgreSQL thread with a float of 2^64 or more could not be migrated

**Found by** a model tester. Each run failed with "Integer exceeds 64-bit range".

**Cause.** JSONB returns such a float as an integer, which MessagePack cannot hold.

**Fix.** In channel values, metadata and delta seeds, an integer out of range becomes the float with the same decimal value. If there is
none, it was no float, and stays a named failure instead of being rounded.

**Test.** `test_large_floats_are_copied_and_no_integer_is_rounded`, seen to fail without the fix.

**Cost.** None.
