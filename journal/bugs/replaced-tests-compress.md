# Tests that changed with compression

No limit or assertion was relaxed.

| Tests | Change | Reason |
|---|---|---|
| All scripted scenarios | `ClusterOptions::new` disables compression. Those of erasure, most of search and one of quotas enable it. | They fill tiers and links with constant bytes. |
| Simulation seeds with `seed % 13 >= 6`; chaos | Three of four values are compressible. | They must exercise compressed payloads. Those seeds store fewer bytes than before. |
| `shard_matches_the_model` | Half of the seeds activate version 6, and have compressed payloads. | The same |
| `find_bytes`, `find_decoded_files` | They also search decompressed frames. The marked value of the cluster tests and the values of the search scenarios are compressible. | A search for plain bytes would find nothing. |
| `test_export.py`, `test_explain` and 15 scripts in `python/regressions` | Random bytes replace constant ones of the same size. | They need the stored size, or search files for a marker. |
