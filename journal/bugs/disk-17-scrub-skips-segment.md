# DISK-17: the scrub leaves a segment unread for almost two intervals

- **Found by:** A model tester, with `writepath/scrub_skips_segment_for_two_intervals.py`.
- **Symptom:** With an interval of 8 s, a segment stayed unread for 15.3 s.
- **Cause:** Every pass began at a random segment, not only the first one after a start.
- **Fix:** Each segment is due one interval after its last read. The scrub reads them in that order, at the lowest even rate that meets all
  those deadlines. A cursor alone would not do, because the position of a segment in a pass shifts when others are deleted.
- **Test:** `each_segment_is_read_once_in_each_interval_while_others_come_and_go`.
- **Cost:** None.
