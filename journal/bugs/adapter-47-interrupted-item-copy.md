# ADAPTER-47: after an interrupted migration, items that the source had deleted stayed

**Found by** a model tester, with SIGTERM during the copy. The rerun exited with 0.

**Cause.** A page was committed before its ledger entries, and deletions are planned from the ledger.

**Fix.** A provisional entry precedes the commit. Its field `pending` has the new digest, and `content` the previous one or none. A
deletion accepts both. An absent item without `content` is copied again, because its commit may not have happened.

**Test.** `test_rerun_after_an_interruption_applies_item_deletions`, seen to fail without the fix.

**Cost.** One more commit for each changed page.
