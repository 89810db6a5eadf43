# ARCHIVE-14: a restarted node uploaded nothing without a control quorum

- **Found by:** A model that compared the documents; see Z11 in `contradictions.md`.
- **Symptom:** After the restart of a shard leader, its moves to the archive waited for the control group.
- **Cause:** Only the control leader could confirm to a new boot that the archive has a claim of its history.
- **Fix:** After 5 s without that leader, a member of one of its shards may confirm it. That peer has itself been confirmed in its
  current boot, so it does not run in a copy that lacks a claim.
- **Test:** `restarted_nodes_upload_without_a_control_quorum`, which timed out with the fix switched off.
- **Cost:** One call to each peer. If all of them have restarted too, uploads still wait: that is how a copy starts, and its original
  would delete the new packs as orphans. guarantees.md says so.
