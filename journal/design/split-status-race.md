# `status` shortly after a split

`operator_splits_shards_with_groups_in_every_tier` once saw "13 (1 splitting)" after `shard split` had returned. From the code, that command
waits only for the map of its own node, and `status` uses the map of another one. 86a5a7f has the same race, and no document promises more.
The test now waits for both outputs. A second model reviewed that change.
