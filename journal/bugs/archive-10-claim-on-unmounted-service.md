# ARCHIVE-10: the only claim moved to a service without its volume

- **Found by:** A model tester, with `operations/claim_moves_to_unmounted_service.py`.
- **Symptom:** After the volume was mounted, no service had a claim, so the intact archive was refused.
- **Cause:** The control leader replaced its claim without the check of the services that ARCHIVE-6 had added for packs.
- **Fix:** It checks them after its first listing, and between the write of a claim and the listing that confirms it.
- **Test:** The script, and `claim_stays_on_its_service_while_another_lacks_its_volume`, a scenario with two services. With the check
  switched off, it failed on the reported cause; the sequence number of ARCHIVE-9 still kept the claim in place.
- **Cost:** With `--archive`, a GET for each listing of the claims, and a listing with several services.
