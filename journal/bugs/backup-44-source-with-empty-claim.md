# BACKUP-44: `restore` took a running source with a full archive for stopped

- **Found by:** A model tester, with `backup/restore_ignores_source_with_empty_claim.py`.
- **Symptom:** `restore --accept-data-loss` succeeded beside a running source with another CA.
- **Cause:** A failed handshake counted as the source only with a recent claim ([BACKUP-19](backup-19-source-with-other-ca.md)).
  An empty claim has the time 0, and a source cannot replace any claim in a full archive.
- **Fix:** A failed handshake also refuses the restore if a claim has no time, or if the archive refuses the claim of the restore as full.
- **Test:** `restore_refuses_a_source_address_that_fails_the_handshake` has both cases, and failed at the first without the fix.
- **Cost:** In those cases, another program at an address of the source must be stopped during the restore. Waiting does not help.
