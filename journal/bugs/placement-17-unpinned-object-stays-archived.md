# PLACEMENT-17: an object stayed in the archive after its pin was removed

- **Found by:** A model tester of 95fe88a6.
- **Cause:** The change of the target made the payload due. The job for it promoted only for a local rule or after a read, and then dropped the due time.
- **Fix:** A job that finds a cold payload with a changed target, which belongs on NVMe by its idle time, requests a restoration of the group. That request exists in format 4, and waits for space.
- **Tests:** `recent_object_returns_after_the_removal_of_its_archive_pin`; `history/unpinned_object_stays_in_archive`.
- **Cost:** One scan of the group, which also brings back its evicted parts if there is space.
