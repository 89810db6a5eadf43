# ADAPTER-153: a resolved migration conflict failed each later rerun

**Found by** a model tester, as a regression of the fix of ADAPTER-139. After the valid value was put on both sides, the next change in the source alone was reported as a change on both sides.

**Cause.** The ledger got only the digest of the source. The item in tiermem has its own times, and thus another digest.

**Fix.** With equal values, the field `pending` of the entry gets the stored digest, so that both count as copied. The format is unchanged. A copy of the source's item would also work, but would replace the TTL and the vectors that the application has just stored.

**Test.** `test_resolved_conflict_follows_the_source`.

**Cost.** Each rerun decodes both values of such an item, until one side changes.
