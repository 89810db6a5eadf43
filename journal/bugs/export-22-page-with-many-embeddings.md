# EXPORT-22: an export with over 200,000 embeddings in a page could not be imported

**Found by** two model testers. Export and verification succeeded, and each import failed at that group.

**Cause.** The import sent each page as one commit, and a request has an undocumented limit of embeddings, which the pages ignore.

**Fix.** The import divides such a page, which also rescues existing exports. Only the last commit has the appends and raises the page count in the marker, so a rerun repeats only puts. The limit is documented.

**Test.** `page_with_more_embeddings_than_a_commit_permits_is_imported`. No test interrupts the import between the commits of one page.

**Cost.** Such a group does not appear atomically.
