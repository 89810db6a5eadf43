# DISK-22: a restart delayed the scrub of segments

- **Found by:** A model tester, with `writepath/restart_delays_scrub_of_segments.py`.
- **Symptom:** A segment stayed unread for up to twice `nvme.scrub_interval`.
- **Cause:** The deadlines were only in memory, so each start gave every segment a whole interval.
- **Fix:** From cluster version 7, the index has the deadline of each segment.
- **Test:** `restart_does_not_delay_the_scrub_of_segments`.
- **Cost:** One row for each segment. The scrub begins up to 10 s after a start. After a long stop, the overdue segments are read without pauses, at the priority of the scrub.
- **Changed script:** It discarded the reads during a graceful stop together with those of the start, which looked like a gap of two intervals. It now counts them.
