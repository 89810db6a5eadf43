# SERVER-13: concurrent range deletions over tombstones stopped all shards

Found by a model tester.

5,000 commits with one range over 200,000 tombstones delayed all commits of another tenant beyond 8 s.

The cause, fix, tests and cost are in [SERVER-3](server-3-overlapping-range-deletions.md): each commit scanned the
tombstones again in apply. Such commits now take the single permit of `deletion_scans`.
