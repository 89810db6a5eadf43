# SERVER-16: reads over many unmerged runs outlived their deadline

With saturated CPUs, 20 reads over 50,000 tombstones occupied all workers of a node for 15 s after their deadline.

There were two causes:

- `dirty_keys::merge_keys` compared every sorted run twice for each key. A starved `index-sort` thread leaves one run for each 256 keys,
  so a step of 4,096 rows took up to three million comparisons. The merge now uses a heap.
- Only the transport cancelled an expired read, and long steps delayed its timer and its socket. The planner now checks the deadline before each bulk step.

The tests are `merge_of_many_runs_takes_logarithmic_comparisons_for_each_key` and `large_read_stops_at_its_deadline_without_a_cancellation`.
The script `access/overlapping_range_reads_block_node` failed in 1 of 3 runs before the fix, in the development profile at a load average of about 60.
