# BACKUP-47: three brief periods of a full archive ended the hold after an accepted loss

- **Found by:** A model tester, with `backup/uploads_of_other_node_do_not_keep_loss_hold.py`.
- **Symptom:** After three periods of a few seconds, 45 s apart, a clone with `--at` lacked the dropped groups.
- **Cause:** A node that uploaded nothing between its refusals counted them as one period.
- **Fix:** During the hold, a node with a refusal in the last 60 s uploads zeros of the refused size every 8 s, and deletes them.
  An accepted probe restarts the 90 s. Only a refused probe lets the hold end, but it does not count as a refusal.
- **Test:** `brief_refusals_without_uploads_between_them_keep_the_hold` failed without the fix.
- **Cost:** A PUT and a DELETE to each service for each probe, and the hold ends up to 8 s and one probe later. A crash during a probe, or a late PUT,
  can leave `CLUSTER_ID/capacity-probe.pack` until the next probe. Free space that lasts less than 8 s can go unnoticed.
