# ARCHIVE-27: a control leader without the archive blocked all moves

- **Found by:** A model tester, with `operations/control_leader_without_archive_blocks_all_moves.py`.
- **Symptom:** No group moved to the archive, although its shard leader reached it. 0880bcf2 passes.
- **Cause:** Since the fix of ARCHIVE-15, such an upload needs a sequence marker, which only the control leader wrote.
- **Fix:** If the leader reports an error of the archive, the waiting node writes and checks the markers under its own writer ID, and the leader
  only records them. The entry applies only if no other markers were recorded meanwhile; otherwise the node repeats the advance.
- **Test:** `move_succeeds_if_the_control_leader_cannot_reach_the_archive` failed without the fix.
- **Cost:** During the fault, each advance first waits until the requests of the leader fail, and obsolete empty markers may stay.
  The first upload of a boot, and deletions, still need a control leader that reaches the archive.
