# SERVER-16: reads over many unmerged runs outlived their deadline

With saturated CPUs, 20 reads over 50,000 tombstones occupied all workers of a node for 15 s after their deadline.

There were three causes:

- A row that is created and deleted between two flushes leaves the row table at once, but its key stays among the unflushed keys. A scan skipped such keys without
  yielding a tombstone, so the planner neither counted them nor recorded the range as empty. One step passed 50,000 keys for each of hundreds of ranges.
  Such a key now yields a weak tombstone, which hides no row of a table. This was the main cause; it depends on when the index is flushed.
- `dirty_keys::merge_keys` compared every sorted run twice for each key. A starved `index-sort` thread leaves one run for each 256 keys,
  so a step of 4,096 rows took up to three million comparisons. The merge now uses a heap.
- Only the transport cancelled an expired read, and long steps delayed its timer and its socket. The planner now checks the deadline before each bulk step.

The tests are `scan_yields_an_item_for_each_unflushed_key_without_a_visible_row`, `merge_of_many_runs_takes_logarithmic_comparisons_for_each_key` and
`large_read_stops_at_its_deadline_without_a_cancellation`.

The script `access/overlapping_range_reads_block_node` ran in the development profile at a load average of 60 to 110. It failed in 1 of 3 runs before any fix, and still
in 1 of 6 with only the last two. A profile of such a run had `RowTable::export_row` and the merge, but no consumer of their items, which led to the first cause.
With all three fixes, it passed 5 runs; a sixth lost its leader during the set-up.
