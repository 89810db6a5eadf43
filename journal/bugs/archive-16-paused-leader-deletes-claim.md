# ARCHIVE-16: a paused control leader deleted the only claim

- **Found by:** A model, which once saw "the archive has no claim" after a pause of 3 s. That run was not repeated, so it may have had either cause below.
- **Symptom:** In the simulation, the intact archive had no claim after a pause of the control leader. Such an archive is refused until `take-ownership`.
- **Cause:** The leader paused during the PUT of a new claim. Its successor published that claim and deleted the previous one. The old leader
  then listed only the new claim, took that for another archive, and deleted it. From the code, it could also compare an old listing with a newer map.
- **Fix:** It confirms its leadership before that deletion, and keeps a published claim. It reads the map before the listing.
- **Test:** `paused_control_leader_keeps_the_claim_that_its_successor_has_published`, which failed with the first fix switched off. An attempt
  to show the second cause in a scenario failed, so that has no test.
- **Cost:** None in normal operation.
