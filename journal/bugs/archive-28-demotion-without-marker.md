# ARCHIVE-28: demotions got no marker from a control leader without the archive

- **Found by:** A model tester, with `operations/demotion_ignores_failed_sequence_marker.py`.
- **Symptom:** An outdated copy of the archive took a pack, and the real archive was then refused.
- **Cause:** A demotion ignores a failed advance, so that an archive that refuses writes does not keep it from freeing space.
- **Fix:** That of ARCHIVE-27, also for the advances in the background; the script still failed without those.
  A demotion now continues without a marker only if its own node cannot write one either, which is part of ARCHIVE-15.
- **Test:** `demotion_gets_a_marker_if_the_control_leader_cannot_reach_the_archive`. Its first form failed without the fix, but at a blocked move.
  The script shows the accepted copy. `upload_gets_a_marker_if_the_control_leader_cannot_reach_the_archive` was not run without the fix.
- **Cost:** See ARCHIVE-27.
