# Mechanisms of search

These are the internal rules and thresholds behind [the manual's page](../../docs/guide/search.md).

The search fields are stored with the value of their object. The leader indexes them in *pages* of up to 1 MiB, which are payloads of the group. A page is stored 2 s after a group has 64 objects
without one. A deletion or an overwrite drops the page of that object at once, so erasure covers it; such a group gets new pages after 5 minutes. A search builds missing or damaged pages in DRAM,
which is slower and gives the same result.

A text search of a namespace visits its shards in sequence. `written_after` and `written_before` compare the cluster time of the commit.
