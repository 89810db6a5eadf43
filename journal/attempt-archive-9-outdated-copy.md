# ARCHIVE-9: an outdated copy of the archive is accepted

- **Found by:** A model tester, with `operations/outdated_archive_directory_is_accepted.py`.
- **Symptom:** A service restarted on an old copy of its directory. A moved group was lost, and an erasure left a value.
- **Cause:** Any claim identified the archive, even a long replaced one.
- **Partial fix:** An archive that has only known predecessors of the published claim is unavailable, until
  `tiermem archive take-ownership` adopts it.
- **Test:** `outdated_copy_of_the_archive_takes_no_pack_until_it_is_adopted`.
- **Open:** The map keeps 64 replaced claims, which cover about five hours. The claim of an older copy counts as that of
  another cluster. By the code, deletions then stop, but uploads go to the copy. A copy whose claim has not been replaced
  yet, which takes up to five minutes, passes too. The first case needs the history and the ordinal in each claim.
