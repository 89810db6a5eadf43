# EXPORT-11: an import did not warn of the TTL of its target

**Found** by a model tester (`backup/import_applies_target_ttl_without_warning`).

**Symptom.** Groups that a wrong TTL had deleted were imported without a warning, and expired again.

**Cause.** Import compared the overrides only of the namespaces that had some in the export.

**Fix.** It compares those of every exported namespace, and the warning names the TTL.

**Test.** `test_import_warns_of_a_ttl_that_only_the_target_has` failed without the fix.

**Cost.** One more call for each namespace, and their names in memory.
