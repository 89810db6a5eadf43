# BACKUP-36: a restore of format 4 ignores a missing archive service

**Fix (V3).** A restore whose selected map has cluster version 4 needs `--archive-service-count`, and fails if the nodes use fewer services.

The rule asked for the option whenever `services/count` is absent. No cluster with one service or a bucket writes that object, so that would have changed
nearly every restore. From version 5, its absence proves a single service.

**Tests.** `restore_refuses_an_archive_without_one_of_its_unregistered_services` was an expected failure. `test_backup_is_restored` checks both refusals
with the fixture of 86a5a7f, and needs no old executable.

## The unmounted volume

**Cause.** A listed service whose volume is not mounted answers as an empty one, so it satisfied `--archive-service-count`.

**Fix.** With a count above 1, the restore reads one byte of up to 64 backup objects for each service from each service, and fails if fewer services than the count have one. The sample has the newest objects
and an even selection of the others. `--accept-data-loss` skips the check.

**Test.** `restore_refuses_an_unregistered_service_without_its_volume`, which also restores from both services.

**Cost.** A service that never got a backup object looks the same, and is refused too. The error says to pass the lower count after checking its volume.

## Why no fix is possible for too low a count

Take a source of version 4 with one service, and one that then got a second service, which received every later object. The first service has the same objects in both cases, and the
[attempt](../attempts/backup-36-released-backup-without-a-service.md) produced that archive on real processes. With `--archive-service-count 1`, the command has the same arguments too. It must restore the first case,
so it restores the second. The refusal that keeps the data is the demand for the count; no rule can check the operator's answer. `restore_refuses_too_low_a_count_of_unregistered_services` stays an expected failure.

The scenarios above were deleted with cluster version 4. `test_restore_refuses_an_unrecorded_service_without_its_volume` and the expected failure
`test_restore_with_too_low_a_service_count_loses_nothing` replace them, with the fixture `release-4`.
