# ADAPTER-156: after a resolved conflict, a migration ignored a TTL refresh

**Found by** a model tester, as a regression of the resolution of conflicts. The copy expired while the item was live in the source.

**Cause.** An item with equal values on both sides was never copied, and the digest of an item omits its expiry time.

**Fix.** Such an item is copied if it expires later in the source.

**Test.** `test_resolved_conflict_follows_a_ttl_refresh`. No tester has tried the fix.

**Cost.** The copy replaces the times and vectors of the equal item in tiermem.
