# BACKUP-53: a restore kept the claim of a source that had just taken the ownership

- **Found by:** A model tester, with `backup/restore_after_take_ownership_keeps_claim_of_source.py`.
- **Symptom:** The restored cluster held erasure in the archive until an `archive forget`.
- **Cause:** `take-ownership` wrote its claim while the map still marked the cluster as a copy. Only the next periodic check, up to 4 s later,
  wrote the claim of an owner, and a restore replaces no claim of a copy.
- **Fix:** The command runs that check before it returns. That takes one more second, and one more replacement of the claim.
- **Test:** The script, which failed without the fix, and `take_ownership_returns_after_the_archive_has_the_claim_of_the_owner`.
- **Unchanged:** A full archive stores only an empty claim, which has no role.
