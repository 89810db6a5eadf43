# BACKUP-36: a restore from backups of 86a5a7f ignores a missing archive service

A model tester found it with `backup/restore_of_released_backup_ignores_missing_service.py`. It is open.

86a5a7f stores the number of its archive services nowhere. To look for indirect evidence, the source cluster of the script ran six
times, and the first service was listed before the second was added, and after the last backup.

- In one run, it had the same map and the same manifest as before, and one claim. That is also the archive of a cluster with one service
  that restarted after its backup. No rule can refuse the first and restore the second.
- In one run, it had a claim and further manifests.
- In four runs, it had no claim. Refusing such an archive would catch those, but also a complete backup that was copied without its claims,
  or whose claim alone was on the missing service.

The only complete fix is that the operator confirms the number of services for each backup of 86a5a7f. It was rejected, because every
complete backup of that release must restore with the documented command. A cluster is no longer affected once an upgraded node has
registered its services.

A warning has the same problem: it would appear for every backup of 86a5a7f on the bundled archive, whether complete or not.

`restore_refuses_an_archive_without_one_of_its_unregistered_services` builds the archive of the first case, and is expected to fail.

The restore now needs `--archive-service-count`, and that test passes. `restore_refuses_too_low_a_count_of_unregistered_services` is the expected failure of what remains.
