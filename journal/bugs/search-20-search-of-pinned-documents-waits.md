# SEARCH-20: a search of pinned documents waited for the archive

A model tester found it in 95fe88a6. The documents had their own `nvme` pins, but their page was demoted, so a search took 6 s.

**Cause.** A page has no target of its own.

**Fix.** A search does not load a page from the archive if all its documents are local. It builds the page from them. That also covers latency targets, kinds and later changes of a target.

**Test.** `search_of_local_documents_does_not_wait_for_their_archived_page`.

**Cost.** Such a search reads all documents of the page, until its touch has promoted the page.
