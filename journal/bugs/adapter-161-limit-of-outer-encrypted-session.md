# ADAPTER-161: a manual compaction deleted the items that the limit of an outer `EncryptedSession` hid

**Found by** a model tester.

**Cause.** That class stores its `session_settings` on the compaction session below it. The check of ADAPTER-130 saw only those of the `TiermemSession`.

**Fix.** If an outer session supplies the items, its limit refuses the compaction too.

**Test.** `test_manual_compaction_respects_the_limit_of_an_outer_encrypted_session`.

**Cost.** None.
