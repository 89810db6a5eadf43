# ADAPTER-115: the TTL of the namespace deleted the ledger of the migration

- **Found by:** A model tester, with `adapters/namespace_ttl_deletes_migration_ledger.py`.
- **Symptom:** A rerun after that TTL exited with 0, and restored an item that the application had deleted.
- **Cause:** The group `.tiermem-migration` inherited the TTL, for threads and for items.
- **Fix:** A run gives the group an infinite TTL at its start, or after its first entry. An explicit TTL of the group stays. This needs no quota.
- **Test:** `test_ttl_of_the_namespace_keeps_the_ledger`, seen to fail without the fix. `test_rerun_keeps_an_explicit_ttl_of_the_ledger` guards the exception.
- **Cost:** Up to three calls for each namespace and job. The digests stay until the group is deleted. A copy that the TTL of the namespace
  has deleted always counts as deleted in tiermem, so a rerun in such a namespace prints a warning with the remedy.
