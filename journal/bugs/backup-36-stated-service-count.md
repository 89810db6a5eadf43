# BACKUP-36: a restore of format 4 ignores a missing archive service

**Fix (V3).** A restore whose selected map has cluster version 4 needs `--archive-service-count`, and fails if the nodes use fewer services.

The rule asked for the option whenever `services/count` is absent. No cluster with one service or a bucket writes that object, so that would have changed
nearly every restore. From version 5, its absence proves a single service.

**Tests.** `restore_refuses_an_archive_without_one_of_its_unregistered_services` was an expected failure. `test_backup_is_restored` checks both refusals
with the fixture of 86a5a7f, and needs no old executable.

**Limit.** The restore cannot detect too low a number, or an unmounted volume of such a backup.
