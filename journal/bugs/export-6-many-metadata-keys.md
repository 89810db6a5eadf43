# EXPORT-6: an export fails on valid metadata

**Found by** a model tester, with 1,000 objects of 2,112 metadata keys each.

**Cause.** The node listed 1,000 objects at once, which exceeded the memory limit of a read.

**Fix.** It lists 100 at a time. The pages of the export are unchanged.

**Test.** `test_objects_with_the_most_metadata_keys_are_exported`.
