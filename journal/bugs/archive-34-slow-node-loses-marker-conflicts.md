# ARCHIVE-34: a slow node lost every conflict between sequence markers

- **Found by:** A model tester, with `operations/slow_node_loses_every_marker_conflict.py`. The fix of ARCHIVE-27 caused it.
- **Symptom:** While the control leader could not use the archive, the node with the highest latency completed no move.
- **Cause:** Its entry applied only if no other markers had been recorded during its requests, and faster nodes always recorded some.
- **Fix:** The advance of another node counts. The first conflict returns the current sequence number. The writer of the second number after it
  has read the number between them first, so its markers follow the change. Three attempts thus suffice. An adoption still needs its own entry.
- **Test:** `slow_node_completes_a_move_while_another_node_records_markers` failed for 20 of 20 seeds without the fix.
- **Cost:** The unrecorded empty markers of the slow node stay, as in ARCHIVE-27.
