# ARCHIVE-43: a demotion drops all local copies without a read-back

A model tester found this regression in 95fe88a6. A service damaged each pack after it had verified the checksum of the PUT, and 20 of 20 values were lost.

**Cause.** The proof of the checksum and a size replaced the read-back, also for a pack that became the only copy.

**Fix.** Such a pack is always downloaded and verified. That includes the rewrites of cold payloads, and now also those of warm payloads whose holders are all lost or unresponsive.

**Test.** The scenario `pack_that_is_damaged_after_its_checksum_replaces_no_last_copy`.

**Cost.** Imports of old data, moves, evictions of fresh data and rewrites download each byte that they upload. The effect on `tiermem-bench wave` was not measured; journal/design/wave-stalls.md has that of the earlier read-back.
