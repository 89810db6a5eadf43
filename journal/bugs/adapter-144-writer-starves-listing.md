# ADAPTER-144: a writer starved `list_namespaces`

**Found by** a model tester.

**Cause.** If the first item had expired, the listing read all items at one version.

**Fix.** It stops at the first page with a live item. Only the absence of one still needs pages of one version.

**Test.** `test_writer_does_not_starve_a_listing`. The TypeScript store reads one item.

**Cost.** None.
