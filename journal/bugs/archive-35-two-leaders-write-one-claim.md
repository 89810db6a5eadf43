# ARCHIVE-35: two control leaders wrote one claim, and deleted it and its predecessor

- **Found by:** The random simulation, with seed 4000343 at 048f1ff8. It was not reproduced with real processes.
- **Symptom:** The intact archive had no claim, so the cluster refused it. Such an archive is refused until `take-ownership`.
- **Cause:** A leader that had led before continued with an unpublished claim that another leader had drawn. The deposed leader wrote that claim
  and deleted its predecessor, but could not record the publication. Its successor wrote the same claim, listed only that one, took that for
  another archive, and deleted it. The check of ARCHIVE-16 covers only a recorded publication. The power loss of that seed came after both deletions.
- **Fix:** A leader continues with an unpublished claim only if its own boot has drawn it. Otherwise it draws a new one. A claim for which a
  leader has deleted the predecessors is thus deleted by another leader only after a later claim exists.
- **Test:** `archive_keeps_a_claim_if_a_deposed_leader_finishes_its_replacement`. It and the seed failed with the fix switched off, and pass with it.
  A first version of the test cancelled the request of the deposed leader, and so passed without the fix.
- **Cost:** One more control command if the leader changes while a claim is unpublished. No format or message changes.
