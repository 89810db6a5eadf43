# SPACE-16: the compaction of small payloads fills a nearly full disk

**Found by** a model tester, as a regression of SPACE-12. With 900,000 values of 300 bytes and 70 MiB free, deletions left disks with 0 to 11 MiB,
and the index had no space.

**Cause.** An evacuation lowered the headroom to 16 MiB if its copies fitted. Each relocation also grows the index and the log of every replica.

**Fix.**
- The minimum headroom is 16 MiB plus 2 KiB for each live payload of the running evacuations, and at most the regular headroom. The 2 KiB are an estimate
  from the tester's measurement: about 300 bytes for a relocation, for each of five holders.
- The compactor starts no segment that does not fit by this rule. It checks again after it has read the directory.
- A request of erasure has no payload count, so it keeps the regular headroom, as in the release.

**Tests.** `evacuation_uses_the_headroom_only_if_its_index_and_log_writes_fit` and `evacuation_keeps_the_headroom_until_its_payload_count_is_known` were seen
to fail with the first and third rule disabled. The second has no test of its own. `storage/compaction_fills_disk_with_metadata.py` passed three times, and its
fullest disk ended with 22 MiB. The scripts of SPACE-9, SPACE-10 and SPACE-12 passed once each.

**Cost.** Within the headroom, a segment with many small live payloads is compacted only after further deletions, or once the disk has more space.

**Limit.** The budget is local. Holders with ample space still compact, and so write to the index and the log of a replica whose disk is nearly full.
