# ARCHIVE-26: the original remained an owner of a full archive

- **Found by:** A model tester, with `operations/original_deletes_packs_after_ownership_of_full_archive.py`.
- **Symptom:** After `take-ownership`, a returning original deleted a pack that the moved cluster needed.
- **Cause:** The first fix of ARCHIVE-23 adopted the claim of the original, and left it valid.
- **Fix:** That fix is undone. In a full archive, the command writes a claim without content, and deletes all others as usual.
  It fails if that claim is refused too.
- **Test:** `moved_cluster_takes_the_ownership_of_a_full_archive` now checks the refusal and the claims. It failed without the fix.
- **Cost:** A service that refuses empty objects needs space first (ARCHIVE-32). Until there is space, `archive claims` shows no endpoints or time
  for the empty claim, and each check of the archive needs a listing.
