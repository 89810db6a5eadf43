# PLACEMENT-26: an earlier target of a long trace ended the hold of a move

- **Found by:** A model tester of the fixes of PLACEMENT-17 to 21.
- **Cause:** Beyond 128 rows, a target reaches the payloads through the garbage queue, and each such step ends the hold.
- **Fix:** `move` first waits for the entries of the queue that copy targets to its group.
- **Rejected:** Waiting for the whole queue in each group that has or had a target. The group row does not show a target that was set and removed before its first copy has ended.
- **Tests:** `earlier_target_of_a_long_trace_does_not_end_a_move`; `history/earlier_trace_target_ends_move`.
- **Cost:** A move reads the garbage queue, which is usually empty. If it has an entry of that group, the move also waits for the earlier ones.
