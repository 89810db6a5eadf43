# ERASE-29: an erasure pass without any deletion failed a slow export

- **Cause:** The export held a snapshot of the whole index, so each pass had to end it; see the [first attempt](../attempts/erase-29-export-without-deletion.md).
- **Fix:** When a pass purges the index, the export writes its remaining pages to an unnamed file, and drops the snapshot. That file has rows of
  one group, so the export holds a lease. A pass ends the leases of the groups that it erases, with the test that selects segments, and waits for them.
- **Rejected:** Spooling every export at its start. Most exports end before any pass, and would pay for a file each.
- **Tests:** `clients/erasure_pass_without_deletion_fails_export.py`, and `slow_export_neither_delays_nor_fails_at_the_erasure_of_another_group`.
- **Cost:** Disk space for the remaining rows of the group, outside `nvme.capacity`. Without that space, the stream fails, and the command repeats the group.
