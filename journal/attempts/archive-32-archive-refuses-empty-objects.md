# ARCHIVE-32: a moved cluster cannot own an archive that refuses empty objects

Open. `take-ownership` fails, deletes nothing, and can be repeated once the archive has space.
`moved_cluster_takes_the_ownership_of_an_archive_that_refuses_empty_objects` is the expected failure. No option below was built for it.

| Option | Why it fails |
|---|---|
| Adopt the claim of the original | The original stays an owner and deletes needed packs, which was ARCHIVE-26. |
| Delete the other claims first, to make space | An archive above its quota still refuses the new claim. It then has none, so both clusters refuse it. |
| Delete released packs first | Without a claim, the cluster cannot exclude an original that needs them. |
