# ARCHIVE-29: a move during a control election got no marker

- **Found by:** A model tester, with `operations/control_election_skips_sequence_marker.py`.
- **Symptom:** An outdated copy of the archive took a pack, although the control group had a quorum throughout.
- **Cause:** One round of calls without a leader counted as the absence of a quorum.
- **Fix:** The calls are repeated for 5 s from the first failure. All migrations of a node share that timeout until a leader answers again.
- **Test:** `move_during_a_control_election_makes_the_copy_outdated` failed without the fix.
- **Cost:** When the control group loses its quorum, these migrations pause once for 5 s.
