# SPACE-8: erasure stayed at one pack at a time after the archive was full

- **Found by:** A model tester, with `operations/erasure_stays_serial_after_archive_was_full.py`.
- **Symptom:** After 10 s of a full archive, 66 of 100 objects still had a deleted value at the deadline.
- **Cause:** The limit of SPACE-3 held for the rest of the pass.
- **Fix:** Each round that empties a pack doubles the size of the next request, up to one new pack. A refusal resets it.
- **Test:** `erasure_rewrites_many_packs_at_once_after_the_archive_was_full`.
- **Cost:** An archive that stays nearly full can refuse more than one upload in a pass.
