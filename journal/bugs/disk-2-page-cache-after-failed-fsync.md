# DISK-2: recovery trusts pages that were never written

- **Found by:** A model tester, with `storage/restart_after_failed_fsync_trusts_page_cache.py`.
- **Symptom:** After a failed fsync and a restart, the cluster was healthy. The next reboot found a hole in each log.
- **Cause:** Linux marks the pages of a failed writeback as clean. Recovery read them from the cache, and appended after
  them.
- **Fix:** Before recovery, each log file is read through the cache and past it. A chunk that differs is written and
  synced again. Segments use `O_DIRECT`, and the index never reuses a file whose sync has failed.
- **Test:** `recovery_rewrites_only_the_cached_pages_that_the_device_lacks`. Only the script has a device that fails a
  writeback.
- **Cost:** A start reads the whole log from the device, usually at most 150 MiB.
- **Notes:** The first attempt dropped the cached pages, as the report proposed. ext4 then answered every read of those
  blocks with EIO until the next mount, and no node started.
