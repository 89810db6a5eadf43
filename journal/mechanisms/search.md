# Mechanisms of search

These are the internal rules and thresholds behind [the manual's page](../../docs/guide/search.md).

The search fields are stored with the value of their object. The leader indexes them in *pages* of up to 1 MiB, which are payloads of the group. A page is stored 2 s after a group has 64 objects
without one. A search builds missing or damaged pages in DRAM,
which is slower and gives the same result. Repair drops a page without a usable copy, and a search drops one of another format. The page writer waits while its group has a migration.

A deletion or an overwrite [is recorded in the directory row of its page](../design/search-removed-rows.md). The page writer replaces a page with a quarter of removed rows, and merges it with a neighbor on each
side if they fit. It leaves a page that has a document only in the archive. The entry that removes over half of the rows drops the page, and so does the collection of a hidden range.
An erasure pass has the pages replaced that have a removal from before the latest deletion in their group. It drops those that it cannot replace, and all that remain after an eighth of the interval of the passes.

A step of a search reads at most 48 MiB, where the attributes count once for each condition of the filter. A search that needs the archive moves all its memory to `archive_search_memory`,
and touches its groups even if it fails.

Small pages [share their steps and their fetches](../design/search-many-groups.md) across groups. A search in name order lists groups until they have its depth in documents, and four times as many in each further round.
A job that promotes 1,000 requested payloads also requests a scan of its group, unless the tier is under pressure.

A search of a namespace by vector calls up to 8 shards at a time. One with text or in name order visits them in sequence. `written_after` and `written_before` compare the [agreed time](clocks.md#paused-machines) of the commit.
