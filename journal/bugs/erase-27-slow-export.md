# ERASE-27: a slowly read export delayed all erasure on its node

- **Found by:** A model tester, with `clients/slow_export_delays_erasure.py`.
- **Symptom:** A deleted value was in the Raft log after 77 s, with a deadline of 30 s.
- **Cause:** An export keeps a snapshot of the index, for which a pass waits. Only a stream that was not read at all had a timeout.
- **Fix:** A stream fails with `Unavailable` once the purge of the index has waited for it for an eighth of the deadline.
- **Rejected:** The limit of 10 minutes from ERASE-7. A download resumes, but an export starts its group again, and passes run without deletions too.
- **Test:** `slow_export_delays_an_erasure_only_for_a_part_of_the_deadline` failed without the fix.
- **Cost:** With the default deadline, the export of one group can fail after 3 h, and one that needs over 11 h does not finish.
  `erase` can still wait for 3 h.
