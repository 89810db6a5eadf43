# BACKUP-61: no restore from a service that ignores `If-None-Match`

A model tester found it in the unreleased fix of ARCHIVE-42. `restore` printed nothing for 120 s and then failed, although the backups were intact, and 95fe88a6 restores them.

**Cause.** The restore uploads its counter marker as a pack, and each pack required the precondition probe. The restore would then also have waited for a first backup, which such a service does not get.

**Fix.** The marker has no payload that a late PUT could restore, so `upload_empty_pack` skips the probe. `poll_first_backups` waits for no backup if the probe fails, and the command warns that the cluster has none of its own.

**Test.** The scenario `restore_completes_on_a_service_that_ignores_preconditions`.

**Cost.** None. The restored cluster neither archives nor backs up until the service evaluates the header.
