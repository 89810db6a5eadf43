# STATUS-3: lost payloads are reported as a pending repair

- **Found by:** A model tester, with `monitoring/lost_payloads_are_reported_as_pending_repair.py`.
- **Symptom:** After an accepted loss of three nodes, groups were unreadable, and `status` said for good that copies
  await repair.
- **Cause:** Only damaged packs had a report.
- **Fix:** After a repair that leaves files, the leader looks for payloads whose copies are all damaged or on failed
  nodes. A `scrub_finding` counts their groups, names four, and gives the remedy.
- **Test:** `status_names_a_group_without_a_usable_copy_until_its_holder_returns`.
- **Cost:** One scan of the payload rows of the groups of an incomplete repair.
