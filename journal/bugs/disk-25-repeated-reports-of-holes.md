# DISK-25: each read of a referenced hole adds a log entry

**Found by** a model tester. After an accepted loss had left 117 groups with only holes, the retries of repairs and reads caused 35,000 warnings in 40 s.

**Cause.** For each `ReportFreedCopy`, the leader logged a warning and proposed `MarkDamaged`, even if the segment had that mark.

**Fix.** It ignores the report for a damaged segment. The peer call for each read remains.

**Test.** `reads_of_holes_in_damaged_segments_add_no_log_entries`.
