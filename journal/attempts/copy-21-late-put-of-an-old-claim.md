# COPY-21: a late PUT of its own claim holds the deletions of a cluster

Fixed unless the control leader has restarted since the map dropped the ID of that claim.

- **Found by:** A model tester, with `tiers/late_claim_put_blocks_erasure.py`, which now passes.
- **Symptom:** `status` showed `archive_shared` without any copy, and `erase` failed. `archive forget` is the printed remedy.
- **Cause:** The map keeps 64 replaced IDs. An older claim counted as that of another cluster.
- **Fix:** Each node keeps the predecessors of all published claims of its boot in memory, and the control leader deletes such a claim.
  A new history or an accepted loss clears that set. It applies only if the archive has the published claim, so it hides no outdated copy of the archive.
- **Test:** `late_put_of_an_old_claim_holds_no_deletion` failed without the fix. It also covers a new leader.
- **Cost:** One ID in memory for each claim, usually one in five minutes.

**Open:** `late_put_of_an_old_claim_holds_no_deletion_after_a_restart` is the expected failure.

| Option | Why it was not built |
|---|---|
| Keep more IDs in the map | It changes the effect of stored `ReplaceClaim` entries, so the maps of two releases would diverge. |
| Recognize the claim by its content | An identical snapshot writes the same content, and would lose its packs. |
