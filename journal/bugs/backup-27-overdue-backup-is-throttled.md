# BACKUP-27: after archive faults, an overdue backup waited behind throttled uploads

- **Found by:** `loss_of_all_nodes_under_load_loses_less_than_max_age`, on the change that fixed BACKUP-26.
- **Symptom:** 19 s after the archive had stopped failing, with `backup.max_age` at 9 s, the newest backup of one shard still had its state from
  the time of the faults. The checker reported the restore of that backup as a stale read.
- **Cause:** Failed and hung PUTs had lowered the upload concurrency of the node below one. A trace showed waits for upload permits
  up to the loss, and one backup that ran for about 20 s. Its successor began a poll interval later, and was not complete in time.
- **Fix:** Once a shard exceeds `backup.max_age`, the uploads of its backup wait for no permit. After work that took longer than the
  backup interval, the leader evaluates the schedule at once.
- **Test:** That scenario, unchanged. It failed without the fix. It meets the case through its seed.
  `overdue_backup_waits_for_no_upload_permit` aims at it, and failed when the deadline of the permit was removed.
- **Cost:** A node can send four uploads of overdue backups to an overloaded archive beyond its limit. A new leader overestimates the
  age of a shard that was idle, so its first backup can count as overdue.
